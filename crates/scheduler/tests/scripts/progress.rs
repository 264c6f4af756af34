//! A fault costs time, but neither stalls the job nor discards its tree.

use shunter_ledger::{JobOptions, JobStatus};
use shunter_policy::Report;
use shunter_protocol::{BlobSource, Load, MemberStatus, SharingReport, ToCoordinator, ToWorker};

use crate::fixture::{Fixture, RUN, create_branching, create_load, create_report, get_model_hash};

fn add_member(fixture: &mut Fixture, connection: u32) {
    fixture.add_idle_worker(connection, connection.into());
    let report = Report { thread_count: 1, ..Report::default() };
    let status = MemberStatus { report, busy_thread_count: 1, root_bound: f64::NEG_INFINITY };
    fixture.send_message(
        connection,
        ToCoordinator::Sharing(RUN, SharingReport::Status(status.into())),
    );
}

/// Returns whether the leader grants the request.
fn request_restart(fixture: &mut Fixture, connection: u32) -> bool {
    fixture.send_message(connection, ToCoordinator::Sharing(RUN, SharingReport::RestartTree));
    fixture.ledger.get_running_job().unwrap().root.tree_epoch > 0
}

fn create_searched_tree() -> Fixture {
    let mut fixture = Fixture::create_presolved(JobOptions::default());
    add_member(&mut fixture, 1);
    let report = create_report(1, 0, fixture.root, create_branching());
    fixture.send_message(1, ToCoordinator::Checkpoint(RUN, report, create_load(1, 2)));
    fixture.advance_time(100, &[1]);
    fixture
}

#[test]
fn new_combiner_restarts_a_tree_only_after_it_has_seen_half_of_its_history() {
    assert!(request_restart(&mut create_searched_tree(), 1));
    let mut fixture = create_searched_tree();
    fixture.crash_worker(1);
    add_member(&mut fixture, 2);
    fixture.advance_time(90, &[2]);
    assert!(!request_restart(&mut fixture, 2));
    fixture.advance_time(20, &[2]);
    assert!(request_restart(&mut fixture, 2));
}

fn add_worker_in_root(fixture: &mut Fixture, connection: u32) {
    fixture.register_worker(connection, connection.into(), None);
    let load = Load { is_root_solved: false, ..create_load(0, 0) };
    fixture.send_message(connection, ToCoordinator::Load(RUN, load));
}

#[test]
fn worker_with_a_solved_relaxation_gets_the_root_from_slow_holders() {
    for (is_counting, slow_count) in [(false, 1), (false, 32), (true, 1)] {
        let mut fixture =
            Fixture::create_presolved(JobOptions { is_counting, ..Default::default() });
        let mut connections = Vec::from_iter(1..=slow_count);
        connections.iter().for_each(|&connection| add_worker_in_root(&mut fixture, connection));
        fixture.add_idle_worker(50, 50);
        fixture.advance_time(1, &[&connections[..], &[50]].concat());
        fixture.crash_worker(50);
        fixture.add_idle_worker(51, 51);
        connections.push(51);
        fixture.advance_time(3, &connections);
        assert_eq!(fixture.list_assigned_leaves(51), [fixture.root], "{is_counting} {slow_count}");
    }
}

#[test]
fn time_limit_does_not_run_while_the_only_worker_is_silent() {
    let options = JobOptions { time_limit_seconds: Some(2.0), ..Default::default() };
    let mut fixture = Fixture::create_presolved(options);
    let get_status = |fixture: &Fixture| fixture.ledger.get_job(RUN.job_id).unwrap().record.status;
    fixture.add_idle_worker(1, 1);
    fixture.advance_time(3, &[]);
    assert_eq!(get_status(&fixture), JobStatus::Running);
    fixture.advance_time(2, &[1]);
    assert_eq!(get_status(&fixture), JobStatus::TimeLimit);
}

#[test]
fn dropped_fetch_passes_to_another_worker_of_the_cache() {
    let (mut fixture, hash) = (Fixture::new(), get_model_hash());
    fixture.shared_cache_id = Some(7);
    for connection in [1, 2] {
        fixture.register_worker(connection, connection.into(), None);
        fixture.send_message(connection, ToCoordinator::LocateBlob(hash));
    }
    let source = ToWorker::BlobSource(hash, BlobSource::Leader);
    assert!(!fixture.inboxes[&2].contains(&source));
    fixture.send_message(1, ToCoordinator::FetchDropped(hash));
    assert!(fixture.inboxes[&2].contains(&source));
}
