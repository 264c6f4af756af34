//! One run: it submits the job, samples the workers, injects the events and checks the answer.

use std::time::Duration;

use anyhow::{Context, ensure};
use shunter_emulate::SyntheticTree;
use shunter_ledger::JobStatus;
use tokio::time::{Instant, MissedTickBehavior, sleep};

use crate::{
    Arguments, Event,
    cluster::{Cluster, REPLICA_IDS},
    replica::JobProgress,
    report::{Recording, Sample},
};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
const BURST_SIZE: u64 = 100;
const BURST_INTERVAL: Duration = Duration::from_millis(10);

pub async fn run_scenario(arguments: Arguments) -> anyhow::Result<()> {
    let tree = SyntheticTree::new(arguments.create_tree_parameters());
    let mut cluster = Cluster::start_replicas(&arguments)?;
    cluster.wait_for_status(|status| status.replica_id != 0).await?;
    if arguments.open_nodes > 0 {
        cluster.submit_job().await?;
        let is_expanded = |job: &JobProgress| job.open_node_count >= arguments.open_nodes as u64;
        cluster.wait_for_status(|status| status.job.as_ref().is_some_and(is_expanded)).await?;
    }
    cluster.start_workers(&arguments)?;
    cluster.wait_for_status(|status| status.worker_count == arguments.workers).await?;
    if arguments.open_nodes == 0 {
        cluster.submit_job().await?;
    }
    let recording = record_run(&mut cluster, &arguments, &tree).await?;
    let status = cluster.status.borrow().clone();
    let job = status.job.as_ref().context("the job is missing")?;
    check_answer(job, &arguments, &tree)?;
    if let Some(path) = &arguments.timeline {
        std::fs::write(path, serde_json::to_vec(&recording)?)?;
    }
    println!(
        "{:#}",
        recording.summarize_run(&arguments, &status, job, &tree, &cluster.backend.monitor)
    );
    Ok(())
}

async fn record_run(
    cluster: &mut Cluster,
    arguments: &Arguments,
    tree: &SyntheticTree,
) -> anyhow::Result<Recording> {
    let (started_at, mut recording) = (Instant::now(), Recording::default());
    let run_seconds = arguments.time_limit.unwrap_or(arguments.seconds);
    let event_spacing = run_seconds * 2.0 / 3.0 / arguments.events.len().max(1) as f64;
    let mut ticks = tokio::time::interval(SAMPLE_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        let (status, seconds) =
            (cluster.status.borrow().clone(), started_at.elapsed().as_secs_f64());
        recording.samples.push(Sample {
            seconds,
            thread_count: (cluster.workers.len() * arguments.threads) as u64,
            busy_thread_count: cluster.backend.monitor.get_busy_thread_count(),
            evaluated_node_count: cluster.backend.monitor.get_node_count(),
            open_node_count: status.job.as_ref().map_or(0, |job| job.open_node_count),
            pool_size: status.pool_size,
            leader_id: status.replica_id,
            leader_cpu_seconds: status.cpu_seconds,
            leader_peak_resident_bytes: status.peak_resident_bytes,
            metrics: status.metrics,
        });
        if status.job.is_some_and(|job| !job.status.is_active()) {
            return Ok(recording);
        }
        ensure!(
            seconds < 120.0 + 5.0 * (run_seconds + arguments.root_seconds),
            "the job did not end"
        );
        let event_index = recording.events.len();
        if let Some(&event) = arguments.events.get(event_index)
            && seconds >= event_spacing * (event_index + 1) as f64
        {
            recording.events.push((seconds, event));
            inject_event(cluster, event, tree).await?;
        }
    }
}

async fn inject_event(
    cluster: &mut Cluster,
    event: Event,
    tree: &SyntheticTree,
) -> anyhow::Result<()> {
    match event {
        Event::KillLeader => {
            let leader_id = cluster.status.borrow().replica_id;
            cluster.kill_replica(leader_id).await?;
            cluster.start_replica(leader_id)?;
        }
        Event::RestartReplicas => {
            for id in REPLICA_IDS {
                cluster.kill_replica(id).await?;
            }
            REPLICA_IDS.into_iter().try_for_each(|id| cluster.start_replica(id))?;
        }
        Event::KillWorkers => {
            let survivor_count = cluster.workers.len() * 7 / 10;
            cluster.workers.drain(survivor_count..).for_each(|worker| worker.abort());
        }
        Event::SolutionBurst | Event::Schedules => {
            let interval =
                if event == Event::Schedules { 10 * BURST_INTERVAL } else { BURST_INTERVAL };
            let (monitor, optimum) = (cluster.backend.monitor.clone(), tree.get_optimum() as u64);
            tokio::spawn(async move {
                for index in 1..=BURST_SIZE {
                    monitor.inject_solution(index as usize * 7919, optimum - event.get_gain(index));
                    sleep(interval).await;
                }
            });
        }
    }
    Ok(())
}

fn check_answer(
    job: &JobProgress,
    arguments: &Arguments,
    tree: &SyntheticTree,
) -> anyhow::Result<()> {
    if arguments.time_limit.is_some() && job.status == JobStatus::TimeLimit {
        return Ok(());
    }
    let gain = arguments.events.iter().map(|event| event.get_gain(BURST_SIZE)).max();
    let objective = Some(tree.get_optimum() - gain.unwrap_or(0) as f64);
    let expected = match arguments.count {
        true => (JobStatus::Counted, objective, tree.parameters.point_count),
        false => (JobStatus::Optimal, objective, 0),
    };
    let actual = (job.status, job.objective, job.solution_count);
    ensure!(actual == expected, "(status, objective, count) is {actual:?}, expected {expected:?}");
    Ok(())
}
