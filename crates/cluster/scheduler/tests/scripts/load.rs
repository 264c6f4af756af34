//! The choice of donors, and the pacing of a large cluster.

use std::time::Duration;

use shunter_ledger::JobOptions;
use shunter_protocol::{Load, Pacing, Resumption, ToCoordinator, ToWorker};
use shunter_scheduler::{Scheduler, SchedulerConfig, Time};

use crate::fixture::{Fixture, RUN, create_load};

fn add_busy_worker(
    fixture: &mut Fixture,
    connection: u32,
    open_node_count: u32,
    lowest_bound: f64,
) {
    fixture.register_worker(connection, connection.into(), None);
    let load = Load { lowest_bound, ..create_load(0, open_node_count) };
    fixture.send_message(connection, ToCoordinator::Load(RUN, load));
}

fn find_release_limit(fixture: &Fixture, connection: u32) -> Option<u32> {
    fixture.inboxes[&connection].iter().find_map(|message| match message {
        ToWorker::Release { leaf_count, .. } => Some(*leaf_count),
        _ => None,
    })
}

#[test]
fn idle_workers_draw_on_the_largest_frontier_although_its_bound_is_worst() {
    let mut fixture = Fixture::new();
    // The root in the pool is the whole reserve, so no release is requested yet.
    (1..=8).for_each(|connection| add_busy_worker(&mut fixture, connection, 2, connection.into()));
    add_busy_worker(&mut fixture, 9, 2000, 100.0);
    assert_eq!(find_release_limit(&fixture, 1), None);
    (10..=11).for_each(|connection| fixture.add_idle_worker(connection, connection.into()));
    assert!(find_release_limit(&fixture, 9).is_some_and(|limit| limit >= 1000));
    assert_eq!(find_release_limit(&fixture, 8), None);
}

#[test]
fn new_leader_keeps_the_pacing_of_a_large_cluster_while_workers_return() {
    let mut fixture = Fixture::new();
    let pacing = Pacing { heartbeat_interval: Duration::from_secs(2), ..Pacing::default() };
    fixture.register_with_pacing(1, 1, None, pacing);
    let is_slow_pacing_revoked = |fixture: &Fixture| {
        fixture.inboxes[&1].iter().any(|message| {
            matches!(message, ToWorker::SetPacing(new) if new.heartbeat_interval < pacing.heartbeat_interval)
        })
    };
    fixture.advance_time(10, &[1]);
    assert!(!is_slow_pacing_revoked(&fixture));
    fixture.advance_time(10, &[1]);
    assert!(is_slow_pacing_revoked(&fixture));
}

#[test]
fn new_leader_keeps_the_thread_limit_while_workers_return() {
    for does_holder_return in [true, false] {
        let options = JobOptions { max_thread_count: Some(1), ..JobOptions::default() };
        let mut fixture = Fixture::create_presolved(options);
        fixture.scheduler =
            Scheduler::new(SchedulerConfig::default(), &fixture.ledger, Time::default());
        fixture.register_worker(1, 1, None);
        if does_holder_return {
            let held_leaves = vec![fixture.root];
            let resumption =
                Resumption { run_id: RUN, checkpoints: Vec::new(), held_leaves, conflict: None };
            fixture.register_worker(2, 2, Some(resumption));
        }
        fixture.advance_time(2, if does_holder_return { &[1, 2] } else { &[1] });
        let has_job = |message: &ToWorker| matches!(message, ToWorker::SetJob(Some(_)));
        assert_eq!(fixture.inboxes[&1].iter().any(has_job), !does_holder_return);
    }
}

/// Worker 1 was paused, and worker 2 replaced it under the previous leader.
#[test]
#[should_panic(expected = "2 workers keep a job with max_thread_count 1")]
fn replaced_worker_returns_beyond_the_thread_limit() {
    let options = JobOptions { max_thread_count: Some(1), ..JobOptions::default() };
    let mut fixture = Fixture::create_presolved(options);
    fixture.scheduler =
        Scheduler::new(SchedulerConfig::default(), &fixture.ledger, Time::default());
    for connection in [1, 2] {
        let held_leaves = vec![fixture.root];
        let resumption =
            Resumption { run_id: RUN, checkpoints: Vec::new(), held_leaves, conflict: None };
        fixture.register_worker(connection, connection.into(), Some(resumption));
    }
    let is_dismissal =
        |message: &ToWorker| matches!(message, ToWorker::LeaveJob | ToWorker::SetJob(None));
    let worker_count =
        fixture.inboxes.values().filter(|inbox| !inbox.iter().any(is_dismissal)).count();
    assert!(worker_count <= 1, "{worker_count} workers keep a job with max_thread_count 1");
}

#[test]
fn ledger_far_over_its_budget_gets_releases_only_for_idle_workers() {
    for (open_node_budget, is_pushing) in [(1, true), (0, false)] {
        let mut fixture = Fixture::new();
        let config = SchedulerConfig { open_node_budget, ..SchedulerConfig::default() };
        fixture.scheduler = Scheduler::new(config, &fixture.ledger, Time::default());
        let held_leaves = vec![fixture.root];
        let resumption =
            Resumption { run_id: RUN, checkpoints: Vec::new(), held_leaves, conflict: None };
        fixture.register_worker(1, 1, Some(resumption));
        fixture.send_message(1, ToCoordinator::Load(RUN, create_load(0, 2)));
        fixture.advance_time(1, &[1]);
        add_busy_worker(&mut fixture, 2, 2, 100.0);
        assert_eq!(find_release_limit(&fixture, 1).is_some(), is_pushing);
        fixture.add_idle_worker(3, 3);
        assert!(find_release_limit(&fixture, 1).is_some());
    }
}
