//! Workers and replicas fail during a count, which shows any lost or repeated subtree.

use shunter_coordinator::SchedulerConfig;
use shunter_emulate::{Fault, Region, SyntheticTree, TreeParameters};
use shunter_ledger::{JobOptions, JobRecord, JobStatus};

use crate::fixture::{Cluster, create_counting_options, create_parameters, sleep_seconds};

fn assert_exact_count(record: &JobRecord, tree: &SyntheticTree) {
    let expected = (JobStatus::Counted, tree.parameters.point_count.into());
    assert_eq!((record.status, record.solution_count), expected, "{:?}", record.message);
}

async fn solve_with_fault(fault: Fault) -> (JobRecord, SyntheticTree) {
    let mut cluster = Cluster::start(1, SchedulerConfig::default()).await;
    cluster.add_workers(3, 2);
    let parameters = TreeParameters { fault: Some(fault), ..create_parameters(1, 20) };
    let (job_id, tree) = cluster.submit_tree(parameters, create_counting_options()).await;
    (cluster.wait_for_end(job_id).await, tree)
}

#[tokio::test(start_paused = true)]
async fn killed_workers_lose_only_their_last_interval() {
    let mut cluster = Cluster::start(1, SchedulerConfig::default()).await;
    cluster.add_workers(6, 1);
    let (job_id, tree) =
        cluster.submit_tree(create_parameters(1, 90), create_counting_options()).await;
    for index in 0..4 {
        sleep_seconds(2.3).await;
        cluster.workers[index].task.abort();
    }
    let record = cluster.wait_for_end(job_id).await;
    assert_exact_count(&record, &tree);
    let nodes_per_second = tree.count_nodes() as f64 / 90.0;
    let repeated_count = cluster.backend.monitor.get_node_count() - tree.count_nodes();
    assert!(repeated_count as f64 <= 4.0 * 1.5 * nodes_per_second, "{repeated_count}");
}

#[tokio::test(start_paused = true)]
async fn terminated_workers_lose_nothing() {
    let mut cluster = Cluster::start(1, SchedulerConfig::default()).await;
    cluster.add_workers(4, 3);
    let (job_id, tree) =
        cluster.submit_tree(create_parameters(2, 90), create_counting_options()).await;
    for _ in 0..3 {
        sleep_seconds(1.7).await;
        let worker = cluster.workers.pop().unwrap();
        worker.shutdown.cancel();
        worker.task.await.unwrap();
    }
    assert_exact_count(&cluster.wait_for_end(job_id).await, &tree);
    assert_eq!(cluster.backend.monitor.get_node_count(), tree.count_nodes());
}

#[tokio::test(start_paused = true)]
async fn workers_keep_their_leaves_through_failovers() {
    let mut cluster = Cluster::start(3, SchedulerConfig::default()).await;
    cluster.add_workers(8, 1);
    let (job_id, tree) =
        cluster.submit_tree(create_parameters(3, 160), create_counting_options()).await;
    for _ in 0..3 {
        sleep_seconds(2.0).await;
        let leader_id = cluster.find_leader().await.get_replica().get_id();
        cluster.stop_coordinator(leader_id).await;
        sleep_seconds(3.0).await;
        cluster.start_coordinator(leader_id).await;
    }
    assert_exact_count(&cluster.wait_for_end(job_id).await, &tree);
    assert_eq!(cluster.backend.monitor.get_node_count(), tree.count_nodes());
}

#[tokio::test(start_paused = true)]
async fn search_is_suspended_without_a_quorum_and_resumes() {
    let mut cluster = Cluster::start(3, SchedulerConfig::default()).await;
    cluster.add_workers(4, 1);
    let (job_id, tree) =
        cluster.submit_tree(create_parameters(4, 200), create_counting_options()).await;
    sleep_seconds(3.0).await;
    let leader_id = cluster.find_leader().await.get_replica().get_id();
    let follower_ids: Vec<_> = (1..=3).filter(|&id| id != leader_id).collect();
    for &id in &follower_ids {
        cluster.stop_coordinator(id).await;
    }
    let monitor = cluster.backend.monitor.clone();
    sleep_seconds(4.0).await;
    assert!(monitor.get_busy_thread_count() > 0, "the grace period covers an election");
    sleep_seconds(15.0).await;
    let suspended_node_count = monitor.get_node_count();
    sleep_seconds(100.0).await;
    assert_eq!(
        (monitor.get_busy_thread_count(), monitor.get_node_count()),
        (0, suspended_node_count)
    );
    for id in follower_ids {
        cluster.start_coordinator(id).await;
    }
    let record = cluster.wait_for_end(job_id).await;
    assert_exact_count(&record, &tree);
    assert!(record.running_seconds < 60.0, "the pause counted: {}", record.running_seconds);
}

#[tokio::test(start_paused = true)]
async fn node_that_crashes_workers_is_split() {
    let tree = SyntheticTree::new(create_parameters(1, 20));
    let root = tree.get_region(&[]);
    let point = tree.choose_split_point(root);
    let children = [Region { end: point, ..root }, Region { start: point, ..root }];
    let node = children.into_iter().max_by_key(|child| child.count_points()).unwrap();
    let (record, tree) = solve_with_fault(Fault::CrashAtNode(node)).await;
    assert_exact_count(&record, &tree);
}

#[tokio::test(start_paused = true)]
async fn point_that_crashes_workers_is_quarantined() {
    let (record, tree) =
        solve_with_fault(Fault::CrashAtNode(Region { start: 5000, end: 5001 })).await;
    assert_eq!((record.status, record.quarantined_leaf_count), (JobStatus::Failed, 1));
    assert_eq!(record.open_node_count, 1);
    assert!(record.solution_count > u128::from(tree.parameters.point_count) * 9 / 10);
}

#[tokio::test(start_paused = true)]
async fn unsolvable_point_is_quarantined_and_the_rest_is_searched() {
    let (record, tree) = solve_with_fault(Fault::UnsolvablePoint(5000)).await;
    assert_eq!((record.status, record.quarantined_leaf_count), (JobStatus::Failed, 1));
    assert_eq!(record.solution_count + 1, tree.parameters.point_count.into());
}

#[tokio::test(start_paused = true)]
async fn failing_presolve_is_retried_without_reductions() {
    let (record, tree) = solve_with_fault(Fault::CrashInFullPresolve).await;
    assert_exact_count(&record, &tree);
    let (record, _) = solve_with_fault(Fault::CrashInPresolve).await;
    assert_eq!(record.status, JobStatus::Failed);
    assert_eq!(record.message.unwrap(), "presolve failed: the emulated presolve crashed");
}

#[tokio::test(start_paused = true)]
async fn optimum_survives_the_loss_of_workers_that_prune() {
    for seed in 0..4 {
        let mut cluster = Cluster::start(1, SchedulerConfig::default()).await;
        cluster.add_workers(4, 1);
        let parameters = TreeParameters { has_pruning: true, ..create_parameters(seed, 2000) };
        let (job_id, tree) = cluster.submit_tree(parameters, JobOptions::default()).await;
        for index in 0..10 {
            sleep_seconds(0.13).await;
            cluster.workers[index].task.abort();
            cluster.add_workers(1, 1);
        }
        let record = cluster.wait_for_end(job_id).await;
        assert_eq!(
            (record.status, record.get_objective()),
            (JobStatus::Optimal, Some(tree.get_optimum()))
        );
    }
}
