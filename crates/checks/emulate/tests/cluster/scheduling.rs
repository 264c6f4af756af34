//! Whether the threads get work, in emulated time.

use std::time::Duration;

use shunter_coordinator::{RampUp, SchedulerConfig};
use shunter_emulate::TreeParameters;
use shunter_ledger::{JobOptions, JobStatus};

use crate::fixture::{Cluster, create_counting_options, create_parameters, sleep_seconds};

#[tokio::test(start_paused = true)]
async fn slow_and_fast_workers_stay_busy() {
    for thread_count in [1, 8] {
        let mut cluster = Cluster::start(1, SchedulerConfig::default()).await;
        for index in 0..64 / thread_count {
            cluster
                .add_worker([0.25, 1.75][index % 2], |config| config.thread_count = thread_count);
        }
        let (job_id, tree) =
            cluster.submit_tree(create_parameters(1, 640), JobOptions::default()).await;
        let record = cluster.wait_for_end(job_id).await;
        assert_eq!(
            (record.status, record.statistics.node_count),
            (JobStatus::Optimal, tree.count_nodes())
        );
        let seconds = record.statistics.thread_seconds;
        assert!(seconds.search > 0.95 * seconds.get_total(), "{seconds:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn race_takes_as_long_as_its_fastest_root() {
    for ramp_up in [RampUp::Doubling, RampUp::Automatic] {
        let mut cluster =
            Cluster::start(1, SchedulerConfig { ramp_up, ..SchedulerConfig::default() }).await;
        cluster.add_workers(16, 1);
        let parameters =
            TreeParameters { root_time: Duration::from_secs(30), ..create_parameters(2, 2) };
        let (job_id, tree) = cluster.submit_tree(parameters, JobOptions::default()).await;
        let record = cluster.wait_for_end(job_id).await;
        assert_eq!(
            (record.status, record.get_objective()),
            (JobStatus::Optimal, Some(tree.get_optimum()))
        );
        let variant_count = if ramp_up == RampUp::Doubling { 1 } else { 16 };
        let root_time =
            (0..variant_count).map(|variant| tree.get_root_time(variant)).min().unwrap();
        let expected_seconds = root_time.as_secs_f64()..root_time.as_secs_f64() + 2.5;
        assert!(expected_seconds.contains(&record.running_seconds), "{}", record.running_seconds);
    }
}

#[tokio::test(start_paused = true)]
async fn straggler_is_backed_up() {
    let mut cluster = Cluster::start(1, SchedulerConfig::default()).await;
    cluster.add_worker(1e-7, |_| {});
    let (job_id, tree) =
        cluster.submit_tree(create_parameters(3, 4), create_counting_options()).await;
    sleep_seconds(0.5).await;
    cluster.add_workers(2, 1);
    let record = cluster.wait_for_end(job_id).await;
    assert_eq!(record.solution_count, tree.parameters.point_count.into());
    assert!(record.running_seconds < 9.0, "{}", record.running_seconds);
    assert!(cluster.get_summary().await.metrics.backup_count > 0);
}

#[tokio::test(start_paused = true)]
async fn large_blob_reaches_all_workers_although_sources_fail() {
    let mut cluster = Cluster::start(1, SchedulerConfig::default()).await;
    let directory = cluster.directory.path().to_owned();
    for index in 0..24 {
        cluster.add_worker(1.0, |config| {
            config.cache_directory = Some(directory.join(format!("cache{}", index / 2)));
            config.peer_listen = Some(format!("worker{index}:1"));
            config.peer_advertise = (index % 3 == 0).then(|| "unreachable:1".into());
        });
    }
    let parameters = TreeParameters { presolved_bytes: 300_000, ..create_parameters(4, 48) };
    let (job_id, tree) = cluster.submit_tree(parameters, create_counting_options()).await;
    assert_eq!(
        cluster.wait_for_end(job_id).await.solution_count,
        tree.parameters.point_count.into()
    );
    assert_eq!(cluster.backend.monitor.get_search_count(), 24);
}

#[tokio::test(start_paused = true)]
async fn time_in_an_unfinished_root_is_not_waiting() {
    let mut cluster = Cluster::start(1, SchedulerConfig::default()).await;
    cluster.add_workers(3, 1);
    let parameters =
        TreeParameters { root_time: Duration::from_secs(100), ..create_parameters(2, 2) };
    let options = JobOptions { time_limit_seconds: Some(5.0), ..JobOptions::default() };
    let (job_id, _) = cluster.submit_tree(parameters, options).await;
    let seconds = cluster.wait_for_end(job_id).await.statistics.thread_seconds;
    assert!(seconds.search > 4.5 && seconds.racing > 9.0 && seconds.waiting < 0.5, "{seconds:?}");
}

#[tokio::test(start_paused = true)]
async fn open_nodes_stay_bounded_in_a_tree_that_is_too_large_to_finish() {
    let config = SchedulerConfig { open_node_budget: 256, ..SchedulerConfig::default() };
    let mut cluster = Cluster::start(1, config.clone()).await;
    cluster.add_workers(16, 2);
    let (job_id, _) =
        cluster.submit_tree(create_parameters(5, 10_000_000), JobOptions::default()).await;
    sleep_seconds(600.0).await;
    let record = cluster.get_record(job_id).await;
    assert_eq!(record.status, JobStatus::Running);
    assert!(record.open_node_count < 15 * config.open_node_budget, "{}", record.open_node_count);
}

/// A single frontier would have a share of about 0.9, and workers that keep their subtrees have 0.2.
#[tokio::test(start_paused = true)]
async fn workers_search_the_nodes_that_the_bound_waits_for() {
    let shapes = std::env::var("SHUNTER_CLUSTER_SHAPE").map_or(vec![(8, 4), (24, 1)], |shape| {
        let (worker_count, thread_count) = shape.split_once('x').unwrap();
        vec![(worker_count.parse().unwrap(), thread_count.parse().unwrap())]
    });
    for (worker_count, thread_count) in shapes {
        let mut cluster = Cluster::start(1, SchedulerConfig::default()).await;
        cluster.add_workers(worker_count, thread_count);
        let (node_seconds, seconds) = (0.4, 60.0);
        let parameters = TreeParameters {
            min_node_time: Duration::from_secs_f64(0.7 * node_seconds),
            max_node_time: Duration::from_secs_f64(1.4 * node_seconds),
            bound_noise: 0.0,
            ..TreeParameters::new(1, 1 << 50)
        };
        let options = JobOptions { time_limit_seconds: Some(seconds), ..JobOptions::default() };
        let (job_id, tree) = cluster.submit_tree(parameters, options).await;
        let needed_count = tree.count_nodes_below(cluster.wait_for_end(job_id).await.bound);
        let capacity = (worker_count * thread_count) as f64 * seconds / node_seconds;
        let needed_share = needed_count as f64 / capacity;
        let moved_share = cluster.backend.monitor.get_cold_start_count() as f64 / capacity;
        println!(
            "{worker_count}x{thread_count}: needed_share={needed_share:.3} moved_share={moved_share:.3}"
        );
        assert!(needed_share > 0.7 && moved_share < 0.2);
    }
}
