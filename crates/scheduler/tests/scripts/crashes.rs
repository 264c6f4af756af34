//! Which crashes count against a leaf or against presolve.

use shunter_ledger::JobStatus;
use shunter_protocol::ToWorker;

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
    assert_eq!(fixture.ledger.get_running_job().unwrap().record.quarantined_leaf_count, 0);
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
