//! The life of a job without faults.

use shunter_coordinator::{SchedulerConfig, SolutionOutcome};
use shunter_emulate::TreeParameters;
use shunter_ledger::{
    Action, ChangeKind, CheckedStart, JobChange, JobOptions, JobStatus, LimitChange, Operation,
    PoolOptions, Rules, Start, StartOutcome,
};
use shunter_model::encode_solution;

use crate::fixture::{
    Cluster, create_counting_options, create_parameters, sleep_seconds, wait_until,
};

#[tokio::test(start_paused = true)]
async fn queued_jobs_reach_their_optimum_and_count() {
    let mut cluster = Cluster::start(3, SchedulerConfig::default()).await;
    cluster.add_workers(3, 4);
    let pruned = TreeParameters { has_pruning: true, ..create_parameters(1, 40) };
    let (first_job, first_tree) = cluster.submit_tree(pruned, JobOptions::default()).await;
    let (second_job, second_tree) =
        cluster.submit_tree(create_parameters(2, 40), create_counting_options()).await;

    let record = cluster.wait_for_end(first_job).await;
    assert_eq!((record.status, record.bound), (JobStatus::Optimal, first_tree.get_optimum()));
    assert!(record.statistics.node_count < first_tree.count_nodes());
    let values =
        cluster.find_leader().await.get_solution_values(&record.incumbent.unwrap()).await.unwrap();
    let (point, objective) = first_tree.find_best_point(first_tree.get_region(&[])).unwrap();
    assert_eq!(values, [point as f64, objective]);

    let record = cluster.wait_for_end(second_job).await;
    assert_eq!(record.status, JobStatus::Counted);
    assert_eq!(record.solution_count, second_tree.parameters.point_count.into());
    assert_eq!(record.statistics.node_count, second_tree.count_nodes());
    assert_eq!(record.get_objective(), Some(second_tree.get_optimum()));
}

#[tokio::test(start_paused = true)]
async fn no_timer_lies_between_submit_and_the_end_of_a_trivial_job() {
    let mut cluster = Cluster::start(1, SchedulerConfig::default()).await;
    cluster.add_workers(1, 2);
    wait_until("the worker has joined", async || {
        (cluster.get_summary().await.worker_count == 1).then_some(())
    })
    .await;
    let parameters = TreeParameters {
        max_node_time: std::time::Duration::from_micros(2),
        ..TreeParameters::new(1, 50)
    };
    let (job_id, _) = cluster.submit_tree(parameters, JobOptions::default()).await;
    let record = cluster.wait_for_end(job_id).await;
    assert_eq!(record.status, JobStatus::Optimal);
    // The emulated nodes end on one tick of the timer wheel.
    assert!(record.running_seconds < 0.004, "{}", record.running_seconds);
}

#[tokio::test(start_paused = true)]
async fn time_limit_keeps_the_tree_for_a_resume() {
    let mut cluster = Cluster::start(1, SchedulerConfig::default()).await;
    cluster.add_workers(4, 1);
    let options = JobOptions { time_limit_seconds: Some(2.5), ..create_counting_options() };
    let (job_id, tree) = cluster.submit_tree(create_parameters(3, 20), options).await;
    let record = cluster.wait_for_end(job_id).await;
    assert_eq!(record.status, JobStatus::TimeLimit);
    assert!((2.5..2.52).contains(&record.running_seconds), "{}", record.running_seconds);
    let seconds = record.statistics.thread_seconds;
    assert!(seconds.search > 4.0 * 2.3 && (seconds.get_total() - 10.0).abs() < 0.1, "{seconds:?}");

    sleep_seconds(30.0).await;
    let change = JobChange { time_limit_seconds: LimitChange::Set(None), ..JobChange::default() };
    cluster
        .find_leader()
        .await
        .propose(Operation::create_change(job_id, ChangeKind::Resume, change).into())
        .await
        .unwrap();
    let record = cluster.wait_for_end(job_id).await;
    assert_eq!(record.solution_count, tree.parameters.point_count.into());
    assert!(record.running_seconds < 7.0, "{}", record.running_seconds);
}

#[tokio::test(start_paused = true)]
async fn deadline_ends_a_job_that_has_no_workers() {
    let cluster = Cluster::start(1, SchedulerConfig::default()).await;
    let options = JobOptions { deadline_unix_ms: Some(20_500), ..JobOptions::default() };
    let (job_id, _) = cluster.submit_tree(create_parameters(4, 20), options).await;
    sleep_seconds(1.0).await;
    let live_job = cluster.get_summary().await.jobs[0].clone();
    assert_eq!(live_job.waiting_reason.as_deref(), Some("no workers"));
    let record = cluster.wait_for_end(job_id).await;
    assert_eq!(record.status, JobStatus::TimeLimit);
    assert!((20_500..20_520).contains(&record.finished_unix_ms.unwrap()));
}

#[tokio::test(start_paused = true)]
async fn start_solution_is_committed_before_its_outcome() {
    let mut cluster = Cluster::start(1, SchedulerConfig::default()).await;
    cluster.add_workers(2, 1);
    let (job_id, tree) =
        cluster.submit_tree(create_parameters(5, 100_000), JobOptions::default()).await;
    let (point, optimum) = tree.find_best_point(tree.get_region(&[])).unwrap();
    let leader = cluster.find_leader().await;
    let start =
        Some(leader.put_blob(encode_solution(&[point as f64, f64::NAN]).into()).await.unwrap());
    leader
        .propose(
            Operation::Change {
                job: job_id,
                kind: ChangeKind::Update,
                change: JobChange::default(),
                start: start.map(|blob| CheckedStart::create_pending(blob, String::new())),
            }
            .into(),
        )
        .await
        .unwrap();
    let get_processed = async || {
        Some(cluster.get_record(job_id).await)
            .filter(|record| record.starts[0].outcome != StartOutcome::Pending)
    };
    let record = wait_until("the start is processed", get_processed).await;
    assert_eq!(
        (record.starts[0].outcome, record.get_objective()),
        (StartOutcome::Accepted, Some(optimum))
    );
}

#[tokio::test(start_paused = true)]
async fn solution_lock_blocks_only_its_job_while_that_is_active() {
    let cluster = Cluster::start(1, SchedulerConfig::default()).await;
    let (first_id, _) = cluster.submit_tree(create_parameters(6, 1), JobOptions::default()).await;
    let (second_id, _) = cluster.submit_tree(create_parameters(6, 2), JobOptions::default()).await;
    let leader = cluster.find_leader().await;
    let _exclusive = leader.get_solution_lock(first_id).write_owned().await;
    let timeout = std::time::Duration::from_secs(60);
    let mut blocked = std::pin::pin!(leader.commit_solution(first_id, vec![0.0, 7.0]));
    assert!(tokio::time::timeout(timeout, &mut blocked).await.is_err());
    let other = tokio::time::timeout(timeout, leader.commit_solution(second_id, vec![0.0, 7.0]));
    assert_eq!(other.await.unwrap(), Ok(SolutionOutcome::Improved { objective: 7.0 }));
    leader.propose(Operation::Cancel(first_id).into()).await.unwrap();
    assert!(tokio::time::timeout(timeout, blocked).await.unwrap().is_err());
}

#[tokio::test(start_paused = true)]
async fn start_that_overtakes_a_better_solution_enters_the_pool() {
    let cluster = Cluster::start(1, SchedulerConfig::default()).await;
    cluster.find_leader().await.propose(Action::AdoptRules(Rules::LATEST)).await.unwrap();
    let pool = Some(PoolOptions { size: 5, min_distance: 1 });
    let options = JobOptions { pool, ..JobOptions::default() };
    let (job_id, _) = cluster.submit_tree(create_parameters(6, 1), options).await;
    let (leader, model) =
        (cluster.find_leader().await, cluster.get_record(job_id).await.spec.model);
    leader.commit_solution(job_id, vec![0.0, 9.0]).await.unwrap();
    let guard = leader.get_solution_lock(job_id).write_owned().await;
    let mut commit = std::pin::pin!(leader.commit_solution(job_id, vec![1.0, 7.0]));
    assert!(tokio::time::timeout(std::time::Duration::from_secs(60), &mut commit).await.is_err());

    let blob = leader.put_blob(encode_solution(&[2.0, 8.0]).into()).await.unwrap();
    let start = Some(CheckedStart {
        start: Start { blob, outcome: StartOutcome::Accepted, message: String::new() },
        solution: leader.build_incumbent(model, None, None, vec![2.0, 8.0]).await.unwrap().ok(),
        level_model: None,
    });
    let (kind, change) = (ChangeKind::Update, JobChange::default());
    leader.propose(Operation::Change { job: job_id, kind, change, start }.into()).await.unwrap();
    drop(guard);
    assert_eq!(commit.await, Ok(SolutionOutcome::Improved { objective: 7.0 }));
    let pool = leader.read(|ledger| ledger.get_job(job_id).unwrap().pool.clone()).await.unwrap();
    assert_eq!(Vec::from_iter(pool.iter().map(|solution| solution.objective)), [8.0, 9.0]);
}

#[tokio::test(start_paused = true)]
async fn coordinator_commits_only_verified_improvements() {
    let cluster = Cluster::start(1, SchedulerConfig::default()).await;
    let (job_id, _) = cluster.submit_tree(create_parameters(6, 1), JobOptions::default()).await;
    let leader = cluster.find_leader().await;
    let commit =
        async |values: [f64; 2]| leader.commit_solution(job_id, values.into()).await.unwrap();
    assert!(matches!(commit([-1.0, 5.0]).await, SolutionOutcome::Infeasible(_)));
    assert_eq!(commit([0.0, 7.0]).await, SolutionOutcome::Improved { objective: 7.0 });
    assert_eq!(commit([1.0, 8.0]).await, SolutionOutcome::NotBetter);
    assert_eq!(cluster.get_record(job_id).await.get_objective(), Some(7.0));
}
