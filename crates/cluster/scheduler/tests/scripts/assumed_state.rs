//! The state of a returning worker against ledgers from earlier times and of other jobs.

use shunter_assignment::{ByKind, TaskKind};
use shunter_ledger::{
    Action, BlobHash, ChangeKind, Incumbent, JobChange, JobOptions, JobSpec, Ledger, LimitChange,
    NewJob, Operation, Preparation, RootPart, WorkerId,
};
use shunter_protocol::{AssumedState, ToWorker};
use shunter_scheduler::find_state_mismatch;

use crate::fixture::{Fixture, RUN, apply_action, create_branching, create_report, get_model_hash};

const HISTORY_ID: u64 = 7;

/// Returns a presolved job, and the state of a worker that has just joined it.
fn create_job() -> (Fixture, AssumedState) {
    let mut fixture = Fixture::create_presolved(JobOptions::default());
    fixture.register_worker(0, 0, None);
    let job = fixture.inboxes[&0].iter().find_map(|message| match message {
        ToWorker::SetJob(job) => job.clone(),
        _ => None,
    });
    let (job, root_versions) = (*job.unwrap(), ByKind::default());
    (fixture, AssumedState { history_id: HISTORY_ID, job, last_checkpoint: None, root_versions })
}

fn is_valid(assumed: &AssumedState, ledger: &Ledger) -> bool {
    find_state_mismatch(assumed, HISTORY_ID, ledger).is_none()
}

fn create_incumbent(objective: f64) -> Incumbent {
    let difference = Default::default();
    Incumbent { objective, column_count: 1, difference, ..Incumbent::default() }
}

#[test]
fn state_is_valid_exactly_from_the_commit_that_it_depends_on() {
    let (fixture, initial) = create_job();
    let mut assumed_states = [initial.clone(), initial.clone(), initial.clone()];
    assumed_states[0].job.objective = Some(5.0);
    assumed_states[1].last_checkpoint = Some((WorkerId(0), 0));
    assumed_states[2].root_versions[TaskKind::Decompose] = 1;
    let part = RootPart { version: 1, blob: get_model_hash(), bound: 0.0 };
    let actions = [
        Action::CommitSolution(RUN.job_id, create_incumbent(5.0)),
        Action::Refine(
            RUN.job_id,
            vec![create_report(0, 0, fixture.root, create_branching()).batch],
        ),
        Action::CommitRoot(RUN.job_id, TaskKind::Decompose, part),
    ];
    for (assumed, action) in assumed_states.iter().zip(actions) {
        let mut ledger = fixture.ledger.clone();
        assert!(!is_valid(assumed, &ledger), "{action:?}");
        apply_action(&mut ledger, Action::CommitSolution(RUN.job_id, create_incumbent(6.0)));
        assert!(!is_valid(assumed, &ledger), "{action:?}");
        apply_action(&mut ledger, action);
        assert!(is_valid(assumed, &ledger) && is_valid(&initial, &ledger), "{assumed:?}");
    }
}

#[test]
fn state_of_another_history_is_invalid() {
    let (fixture, assumed) = create_job();
    assert!(is_valid(&assumed, &fixture.ledger));
    assert!(find_state_mismatch(&assumed, HISTORY_ID + 1, &fixture.ledger).is_some());
}

#[test]
fn state_is_invalid_for_another_run_with_its_job_id_and_epoch() {
    let (fixture, assumed) = create_job();
    let own_spec = fixture.ledger.iter_running_jobs().next().unwrap().record.spec.clone();
    let (own_blob, other_blob) = (get_model_hash(), BlobHash::hash_bytes(b"other"));
    let other_gap = JobOptions { gap: 0.5, ..own_spec.options };
    for (spec, blob, expected) in [
        (own_spec.clone(), own_blob, true),
        (own_spec.clone(), other_blob, false),
        (JobSpec { model: other_blob, ..own_spec.clone() }, own_blob, false),
        (JobSpec { request_id: "other".into(), ..own_spec.clone() }, own_blob, false),
        (JobSpec { options: other_gap, ..own_spec.clone() }, own_blob, false),
    ] {
        let mut ledger = Ledger::default();
        apply_action(&mut ledger, Operation::Submit(NewJob::from_spec(spec)).into());
        assert!(!is_valid(&assumed, &ledger));
        let preparation = Preparation::Presolved { blob, lattice: None };
        apply_action(&mut ledger, Action::Prepare(RUN.job_id, preparation));
        // A new limit leaves the run as it is.
        let change =
            JobChange { time_limit_seconds: LimitChange::Set(Some(9.0)), ..JobChange::default() };
        apply_action(
            &mut ledger,
            Operation::create_change(RUN.job_id, ChangeKind::Update, change).into(),
        );
        assert_eq!(is_valid(&assumed, &ledger), expected);
    }
}
