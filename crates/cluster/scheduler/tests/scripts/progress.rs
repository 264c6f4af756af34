//! A fault costs time, but neither stalls the job nor discards its tree.

use shunter_assignment::Report;
use shunter_ledger::{JobOptions, JobSpec, JobStatus, NewJob, Operation};
use shunter_protocol::{
    BlobSource, Load, MemberStatus, MemoryShortage, SharingReport, ToCoordinator, ToWorker,
};

use crate::fixture::{
    Fixture, RUN, apply_action, create_branching, create_load, create_report, get_model_hash,
};

fn add_member(fixture: &mut Fixture, connection: u32) {
    fixture.add_idle_worker(connection, connection.into());
    let report = Report { thread_count: 1, ..Report::default() };
    let status = MemberStatus { report, busy_thread_count: 1, tree_shortage: None };
    fixture.send_message(
        connection,
        ToCoordinator::Sharing(RUN, SharingReport::Status(status.into())),
    );
}

/// Returns whether the leader grants the request.
fn request_restart(fixture: &mut Fixture, connection: u32) -> bool {
    fixture.send_message(connection, ToCoordinator::Sharing(RUN, SharingReport::RestartTree));
    fixture.ledger.iter_running_jobs().next().unwrap().search.root.tree_epoch > 0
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

fn add_worker_without_memory(fixture: &mut Fixture, connection: u32) {
    let (resident_bytes, limit_bytes) = (300 << 20, 100 << 20);
    fixture.memory_shortage = Some(MemoryShortage { run_id: RUN, resident_bytes, limit_bytes });
    fixture.register_worker(connection, connection.into(), None);
    fixture.memory_shortage = None;
}

#[test]
fn job_fails_only_if_no_worker_has_the_memory_to_begin_it() {
    let get_record = |fixture: &Fixture| fixture.ledger.get_job(RUN.job_id).unwrap().record.clone();
    let mut fixture = Fixture::create_unprepared();
    add_worker_without_memory(&mut fixture, 1);
    fixture.advance_time(5, &[1]);
    fixture.register_worker(2, 2, None);
    fixture.advance_time(30, &[1, 2]);
    assert!(!fixture.has_assignment(1) && fixture.has_assignment(2));
    assert_eq!(get_record(&fixture).status, JobStatus::Running);
    fixture.send_message(2, ToCoordinator::Goodbye);
    fixture.advance_time(11, &[1]);
    let record = get_record(&fixture);
    assert!(record.status == JobStatus::Failed && record.is_resumable());
}

#[test]
fn job_fails_although_the_shortages_of_many_workers_expire() {
    let mut fixture = Fixture::create_unprepared();
    let mut connections = Vec::from_iter(0..100);
    connections.iter().for_each(|&id| fixture.register_worker(id, id.into(), None));
    let shortage = MemoryShortage { run_id: RUN, resident_bytes: 2, limit_bytes: 1 };
    for _ in 0..30 {
        fixture.advance_time(1, &connections);
        let assigned =
            Vec::from_iter((0..100).filter(|&index| fixture.has_assignment(connections[index])));
        for index in assigned {
            // The second registration is the worker's retry.
            for reported in [Some(shortage), None] {
                fixture.send_message(connections[index], ToCoordinator::Goodbye);
                connections[index] += 100;
                fixture.memory_shortage = reported;
                fixture.register_worker(connections[index], index as u64, None);
            }
        }
    }
    assert_eq!(fixture.ledger.get_job(RUN.job_id).unwrap().record.status, JobStatus::Failed);
    assert_eq!(connections, Vec::from_iter(200..300), "expected one attempt of each worker");
}

#[test]
fn searched_job_waits_for_memory_without_running_time() {
    let get_record = |fixture: &Fixture| fixture.ledger.get_job(RUN.job_id).unwrap().record.clone();
    let mut fixture = create_searched_tree();
    fixture.send_message(1, ToCoordinator::Goodbye);
    add_worker_without_memory(&mut fixture, 2);
    fixture.advance_time(100, &[2]);
    let record = get_record(&fixture);
    assert!(record.status == JobStatus::Running && record.running_seconds < 101.0);
    let job = fixture.scheduler.build_summary(&fixture.ledger).jobs.remove(0);
    assert!(job.waiting_reason.unwrap().contains("--memory-limit is 100 MiB"));
}

#[test]
fn time_limit_does_not_run_while_nothing_commits() {
    let options = JobOptions { time_limit_seconds: Some(6.0), ..Default::default() };
    let mut fixture = Fixture::create_presolved(options);
    fixture.add_idle_worker(1, 1);
    let (running, ended) = (JobStatus::Running, JobStatus::TimeLimit);
    for (is_stalled, seconds, expected) in
        [(true, 9, running), (false, 3, running), (false, 3, ended)]
    {
        fixture.is_disk_stalled = is_stalled;
        fixture.advance_time(seconds, &[1]);
        assert_eq!(fixture.ledger.get_job(RUN.job_id).unwrap().record.status, expected);
    }
}

#[test]
fn retries_of_a_job_without_memory_preempt_the_next_job_at_doubling_intervals() {
    let mut fixture = create_searched_tree();
    fixture.send_message(1, ToCoordinator::Goodbye);
    let spec = fixture.ledger.get_job(RUN.job_id).unwrap().record.spec.clone();
    let spec = JobSpec { request_id: "second".into(), ..spec };
    apply_action(&mut fixture.ledger, Operation::Submit(NewJob::from_spec(spec)).into());
    fixture.run_scheduler();
    fixture.memory_shortage =
        Some(MemoryShortage { run_id: RUN, resident_bytes: 2, limit_bytes: 1 });
    for (connection, delay_seconds) in (2..).zip([60, 120, 240, 480, 960, 1920]) {
        fixture.register_worker(connection, 2, None);
        fixture.advance_time(delay_seconds - 1, &[connection]);
        assert!(!fixture.inboxes[&connection].contains(&ToWorker::LeaveJob));
        fixture.advance_time(2, &[connection]);
        assert!(fixture.inboxes[&connection].contains(&ToWorker::LeaveJob));
        fixture.send_message(connection, ToCoordinator::Goodbye);
    }
}

#[test]
fn shortage_ends_when_its_worker_searches() {
    let mut fixture = create_searched_tree();
    fixture.send_message(1, ToCoordinator::Goodbye);
    add_worker_without_memory(&mut fixture, 2);
    fixture.send_message(2, ToCoordinator::Load(RUN, create_load(0, 0)));
    let summary = fixture.scheduler.build_summary(&fixture.ledger);
    assert!(summary.failing_workers.is_empty() && summary.jobs[0].waiting_reason.is_none());
}
