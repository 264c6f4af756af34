//! Which crashes count against a leaf or against presolve.

use shunter_ledger::JobStatus;
use shunter_protocol::{ToCoordinator, ToWorker};

use crate::fixture::{Fixture, RUN};

#[test]
fn connection_resets_of_a_live_worker_never_quarantine_its_leaf() {
    let mut fixture = Fixture::new();
    for connection in 1..30 {
        fixture.add_idle_worker(connection, 1);
        assert_eq!(fixture.list_assigned_leaves(connection), [fixture.root]);
        fixture.crash_worker(connection);
    }
}

#[test]
fn leaf_that_kills_every_holder_is_split_before_it_fails_the_job() {
    let mut fixture = Fixture::new();
    for connection in 1..10 {
        fixture.add_idle_worker(connection, connection.into());
        let is_split = fixture.inboxes[&connection]
            .iter()
            .any(|message| matches!(message, ToWorker::Split(_)));
        assert_eq!(is_split, (4..9).contains(&connection), "connection {connection}");
        fixture.crash_worker(connection);
    }
    let record = &fixture.ledger.get_job(RUN.job_id).unwrap().record;
    assert_eq!((record.status, record.quarantined_leaf_count), (JobStatus::Failed, 1));
}

#[test]
fn workers_that_are_killed_one_after_another_do_not_fail_the_job() {
    let mut fixture = Fixture::new();
    for connection in 1..100 {
        fixture.add_idle_worker(connection, connection.into());
        fixture.advance_time(1 + connection % 3, &[connection]);
        fixture.crash_worker(connection);
    }
    fixture.add_idle_worker(100, 100);
    fixture.advance_time(30, &[100]);
    assert_eq!(fixture.ledger.iter_running_jobs().next().unwrap().record.quarantined_leaf_count, 0);
    assert!(fixture.has_assignment(100));
}

#[test]
fn leaf_that_kills_each_holder_after_a_delay_fails_the_job() {
    let mut fixture = Fixture::new();
    for connection in 1..=9 {
        fixture.add_idle_worker(connection, connection.into());
        for _ in 0..10 {
            if !fixture.has_assignment(connection) {
                fixture.advance_time(1, &[connection]);
            }
        }
        assert!(fixture.has_assignment(connection), "connection {connection}");
        fixture.advance_time(1, &[connection]);
        fixture.crash_worker(connection);
    }
    fixture.add_idle_worker(10, 10);
    assert_eq!(fixture.ledger.get_job(RUN.job_id).unwrap().record.status, JobStatus::Failed);
}

#[test]
fn presolve_fails_only_if_its_workers_crash_while_they_run_it() {
    for is_poison in [false, true] {
        let mut fixture = Fixture::create_unprepared();
        for connection in 1..30 {
            fixture.register_worker(connection, connection.into(), None);
            for _ in 0..10 {
                if is_poison && !fixture.has_assignment(connection) {
                    fixture.advance_time(1, &[connection]);
                }
            }
            fixture.advance_time(1, &[connection]);
            fixture.crash_worker(connection);
        }
        let expected = if is_poison { JobStatus::Failed } else { JobStatus::Running };
        assert_eq!(fixture.ledger.get_job(RUN.job_id).unwrap().record.status, expected);
    }
}

/// Returns the orders in which 22 of 24 workers are killed: oldest first, newest first, and shuffled.
fn list_kill_orders() -> Vec<Vec<u32>> {
    let shuffle = |stride: u32| (0..22).map(|index| 1 + index * stride % 22).collect();
    [1, 3, 5, 7, 9, 13, 21].map(shuffle).into_iter().chain([(3..=24).rev().collect()]).collect()
}

#[test]
fn idle_workers_that_are_killed_in_any_order_quarantine_no_leaf() {
    for order in list_kill_orders() {
        let (mut fixture, connections) = (Fixture::new(), Vec::from_iter(1..=24));
        connections.iter().for_each(|&id| fixture.add_idle_worker(id, id.into()));
        fixture.advance_time(1, &connections);
        order.iter().for_each(|&connection| fixture.crash_worker(connection));
        let record = &fixture.ledger.get_job(RUN.job_id).unwrap().record;
        assert_eq!((record.status, record.quarantined_leaf_count), (JobStatus::Running, 0));
        let mut survivors = connections.iter().filter(|connection| !order.contains(connection));
        assert!(survivors.any(|&connection| fixture.has_assignment(connection)), "{order:?}");
    }
}

#[test]
fn workers_that_are_killed_in_any_order_leave_presolve_complete() {
    for order in list_kill_orders() {
        let (mut fixture, connections) = (Fixture::create_unprepared(), Vec::from_iter(1..=24));
        connections.iter().for_each(|&id| fixture.register_worker(id, id.into(), None));
        fixture.advance_time(1, &connections);
        order.iter().for_each(|&connection| fixture.crash_worker(connection));
        let mut survivors = connections.iter().filter(|connection| !order.contains(connection));
        let expected = ToWorker::Presolve { is_minimal: false };
        assert!(survivors.any(|id| fixture.inboxes[id].contains(&expected)), "{order:?}");
    }
}

#[test]
fn poison_leaf_fails_the_job_among_many_idle_workers() {
    let (mut fixture, mut connections) = (Fixture::new(), Vec::from_iter(1..=24));
    connections.iter().for_each(|&id| fixture.add_idle_worker(id, id.into()));
    fixture.advance_time(1, &connections);
    while let Some(index) = connections.iter().position(|&id| fixture.has_assignment(id)) {
        fixture.crash_worker(connections.remove(index));
    }
    assert_eq!(fixture.ledger.get_job(RUN.job_id).unwrap().record.status, JobStatus::Failed);
    assert_eq!(connections.len(), 16);
}

#[test]
fn short_lived_workers_get_a_task_that_waits_for_a_longer_uptime() {
    for is_presolve in [false, true] {
        let mut fixture = if is_presolve { Fixture::create_unprepared() } else { Fixture::new() };
        let mut connection = 1;
        loop {
            fixture.add_idle_worker(connection, connection.into());
            fixture.advance_time(3, &[connection]);
            if !fixture.has_assignment(connection) {
                break;
            }
            fixture.crash_worker(connection);
            connection += 1;
        }
        let job = fixture.scheduler.build_summary(&fixture.ledger).jobs.remove(0);
        assert!(job.waiting_reason.unwrap().contains("uptime"));
        fixture.send_message(connection, ToCoordinator::Goodbye);
        fixture.add_idle_worker(100, 100);
        assert!(fixture.has_assignment(100), "is_presolve={is_presolve}");
    }
}
