//! Which worker reformulates a job, and what waits for it.

use shunter_ledger::{Action, BlobHash, JobOptions, ModelOrigin, ModelReplacement, Rules};
use shunter_protocol::{ToCoordinator, ToWorker};

use crate::fixture::{Fixture, RUN, apply_action, get_model_hash};

const PRESOLVE: ToWorker = ToWorker::Presolve { is_minimal: false };

fn create_fixture(options: JobOptions, worker_count: u32) -> Fixture {
    let mut fixture = Fixture::submit_job(options, Rules::LATEST);
    for connection in 0..worker_count {
        fixture.register_worker(connection, connection.into(), None);
    }
    fixture
}

/// Returns a connection for each time that it has got `expected`.
fn list_recipients(fixture: &Fixture, expected: &ToWorker) -> Vec<u32> {
    let messages = fixture.inboxes.iter().flat_map(|(&connection, inbox)| {
        inbox.iter().filter(|message| *message == expected).map(move |_| connection)
    });
    messages.collect()
}

#[test]
fn presolve_waits_for_the_reformulation_only_on_one_thread_and_in_a_count() {
    for (is_counting, worker_count, is_waiting) in
        [(false, 1, true), (true, 2, true), (false, 2, false)]
    {
        let options = JobOptions { is_counting, ..JobOptions::default() };
        let mut fixture = create_fixture(options, worker_count);
        assert_eq!(list_recipients(&fixture, &PRESOLVE).is_empty(), is_waiting);
        fixture.send_message(0, ToCoordinator::ReformulationEnded(get_model_hash()));
        assert_eq!(list_recipients(&fixture, &PRESOLVE).len(), 1);
        assert_eq!(list_recipients(&fixture, &ToWorker::Reformulate), [0]);
    }
}

#[test]
fn reformulation_passes_to_another_worker_until_it_has_lost_three() {
    let mut fixture = create_fixture(JobOptions { is_counting: true, ..JobOptions::default() }, 5);
    for connection in 0..3 {
        assert!(list_recipients(&fixture, &PRESOLVE).is_empty());
        fixture.crash_worker(connection);
    }
    assert_eq!(list_recipients(&fixture, &ToWorker::Reformulate), [0, 1, 2]);
    assert_eq!(list_recipients(&fixture, &PRESOLVE), [3]);
}

#[test]
fn replaced_model_reaches_every_worker_and_is_not_reformulated_again() {
    let mut fixture = create_fixture(JobOptions::default(), 2);
    let (blob, origin) =
        (BlobHash([7; 32]), ModelOrigin::Reformulation { model: get_model_hash() });
    let replacement = ModelReplacement { blob, lattice: None, origin };
    apply_action(&mut fixture.ledger, Action::ReplaceModel(RUN.job_id, replacement));
    fixture.run_scheduler();
    for inbox in fixture.inboxes.values() {
        let Some(ToWorker::SetJob(Some(job))) = inbox.last() else { panic!("{inbox:?}") };
        assert_eq!((job.presolved_blob, job.run_id.epoch), (Some(blob), RUN.epoch + 1));
    }
    fixture.crash_worker(0);
    assert_eq!(list_recipients(&fixture, &ToWorker::Reformulate), [0]);
}

#[test]
fn job_of_earlier_rules_is_not_reformulated() {
    let mut fixture = Fixture::submit_job(JobOptions::default(), Rules::Version5);
    fixture.register_worker(0, 0, None);
    assert!(list_recipients(&fixture, &ToWorker::Reformulate).is_empty());
    assert_eq!(list_recipients(&fixture, &PRESOLVE), [0]);
}
