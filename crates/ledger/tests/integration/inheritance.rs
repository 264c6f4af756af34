//! A job of rule version 0 takes no final status from its stored search.

use shunter_ledger::*;
use shunter_tree::{Refinement, Subtree};

const JOB: JobId = JobId(1);
const STORED_BOUND: f64 = 100.0;

/// Each command passes through a snapshot.
fn apply_action(ledger: &mut Ledger, action: impl Into<Action>) -> Reply {
    *ledger = Ledger::decode_snapshot(&ledger.encode_snapshot()).unwrap();
    ledger
        .apply(Command { unix_ms: 0, run_id: None, clocks: Vec::new(), action: action.into() })
        .unwrap()
}

fn get_record(ledger: &Ledger) -> &JobRecord {
    &ledger.get_job(JOB).unwrap().record
}

fn create_spec(options: JobOptions) -> JobSpec {
    let (model, request_id) = (BlobHash::hash_bytes(b"model"), "first".to_owned());
    JobSpec { request_id, name: String::new(), model, options, metadata: "".into() }
}

fn create_presolve() -> Action {
    let blob = BlobHash::hash_bytes(b"presolved");
    Action::Prepare(JOB, Preparation::Presolved { blob, lattice: None })
}

fn create_solution(objective: f64) -> Incumbent {
    let difference = "".into();
    Incumbent { objective, column_count: 1, base_blob: None, difference, is_exactly_feasible: true }
}

fn create_start(objective: f64) -> CheckedStart {
    let blob = BlobHash::hash_bytes(&objective.to_le_bytes());
    let start = Start { blob, outcome: StartOutcome::Accepted, message: String::new() };
    CheckedStart { start, solution: Some(create_solution(objective)), level_model: None }
}

fn create_upgrade() -> Action {
    let model = BlobHash::hash_bytes(b"normalized");
    Action::UpgradeJob(JOB, JobUpgrade { rule_version: RULE_VERSION, model, is_widened: false })
}

fn create_stored_job(options: JobOptions) -> Ledger {
    let (mut ledger, spec) = (Ledger::default(), create_spec(options));
    apply_action(
        &mut ledger,
        Operation::Submit(NewJob { rule_version: 0, ..NewJob::from_spec(spec) }),
    );
    apply_action(&mut ledger, create_presolve());
    apply_action(&mut ledger, Action::RaiseBound(JOB, STORED_BOUND.into()));
    ledger
}

fn close_root(ledger: &mut Ledger, solution_count: u128) {
    let (job, worker) = (ledger.get_job(JOB).unwrap(), WorkerId(1));
    let (leaf_id, cutoff) = (job.get_root_id().unwrap(), job.get_cutoff().value);
    let refinements =
        vec![Refinement { leaf_id, subtree: Subtree::closed(solution_count), cutoff }];
    let sequence = job.get_next_sequence(worker);
    let batch = RefinementBatch { worker, sequence, refinements, statistics: Default::default() };
    apply_action(ledger, Action::Refine(JOB, vec![batch]));
}

#[test]
fn each_kind_of_proof_is_repeated_after_the_mark_and_replayed_before_it() {
    let options = JobOptions::default();
    for (options, objective, expected_status) in [
        (options, Some(110.0), JobStatus::Optimal),
        (JobOptions { gap: 0.01, ..options }, Some(110.0), JobStatus::GapLimit),
        (options, None, JobStatus::Infeasible),
        (JobOptions { objective_limit: Some(105.0), ..options }, None, JobStatus::Cutoff),
        (JobOptions { is_counting: true, ..options }, Some(110.0), JobStatus::Counted),
    ] {
        let (mut ledger, count) = (create_stored_job(options), u128::from(options.is_counting));
        if let Some(objective) = objective {
            apply_action(&mut ledger, Action::CommitSolution(JOB, create_solution(objective)));
        }
        let mut unmarked = ledger.clone();
        close_root(&mut unmarked, 5 * count);
        assert_eq!(get_record(&unmarked).status, expected_status);

        apply_action(&mut ledger, Action::MarkInheritedJobs);
        let record = get_record(&ledger);
        let stored_bound = if options.is_counting { f64::NEG_INFINITY } else { STORED_BOUND };
        assert_eq!((record.open_node_count, record.get_reported_bound()), (1, stored_bound));
        close_root(&mut ledger, 5 * count);
        let record = get_record(&ledger);
        assert_eq!((record.status, record.get_objective()), (JobStatus::Running, objective));
        assert_eq!(record.inheritance.unwrap().result.unwrap().status, expected_status);
        assert_eq!(apply_action(&mut ledger, create_presolve()), Reply::Ignored);

        apply_action(&mut ledger, create_upgrade());
        assert_eq!(apply_action(&mut ledger, create_presolve()), Reply::Done);
        let record = get_record(&ledger);
        assert!((stored_bound..f64::INFINITY).contains(&record.get_reported_bound()));
        assert_eq!(record.get_reported_count(), 5 * count);
        assert_eq!(record.is_bound_inherited(), !options.is_counting);
        close_root(&mut ledger, 3 * count);
        let record = get_record(&ledger);
        assert_eq!((record.status, record.get_reported_count()), (expected_status, 3 * count));
        assert_eq!((record.rule_version, record.get_objective()), (RULE_VERSION, objective));
        let spec = create_spec(options);
        assert_eq!(ledger.get_job(JOB).unwrap().match_submission(&spec, None), Ok(JOB));
        assert!(ledger.list_blobs().contains(&spec.model));
    }
}

#[test]
fn stopped_job_reports_its_stored_bound_and_resumes_with_its_tree() {
    let mut ledger = create_stored_job(JobOptions::default());
    apply_action(&mut ledger, Operation::Cancel(JOB));
    apply_action(&mut ledger, Action::MarkInheritedJobs);
    assert_eq!(get_record(&ledger).get_reported_bound(), STORED_BOUND);
    let root_id = ledger.get_job(JOB).unwrap().get_root_id();
    apply_action(
        &mut ledger,
        Operation::create_change(JOB, ChangeKind::Resume, JobChange::default()),
    );
    assert_eq!(get_record(&ledger).get_reported_bound(), STORED_BOUND);
    let job = ledger.get_job(JOB).unwrap();
    assert_eq!((job.get_root_id(), job.record.bound), (root_id, STORED_BOUND));
}

#[test]
fn start_that_refutes_the_stored_result_leaves_a_search_to_run() {
    for (last_action, expected_status) in [
        (Action::Tick, JobStatus::Running),
        (Operation::Cancel(JOB).into(), JobStatus::Cancelled),
        (Action::CommitSolution(JOB, create_solution(STORED_BOUND)), JobStatus::Failed),
        (Action::RaiseBound(JOB, f64::INFINITY.into()), JobStatus::Failed),
    ] {
        let mut ledger = create_stored_job(JobOptions::default());
        apply_action(&mut ledger, last_action);
        apply_action(&mut ledger, Action::MarkInheritedJobs);
        apply_action(&mut ledger, Operation::Resubmit { job: JOB, start: create_start(50.0) });
        let record = get_record(&ledger);
        assert_eq!((record.status, record.get_objective()), (expected_status, Some(50.0)));
        assert_eq!((record.presolved_blob, record.get_reported_bound()), (None, f64::NEG_INFINITY));
        assert!(record.status.is_active() || record.is_resumable());
    }
}

#[test]
fn solution_of_the_second_search_withdraws_the_stored_bound() {
    let mut ledger = create_stored_job(JobOptions::default());
    apply_action(&mut ledger, Action::MarkInheritedJobs);
    close_root(&mut ledger, 0);
    apply_action(&mut ledger, create_upgrade());
    apply_action(&mut ledger, create_presolve());
    apply_action(&mut ledger, Action::RaiseBound(JOB, 10.0.into()));
    for (objective, expected_bound) in [(120.0, STORED_BOUND), (50.0, 10.0)] {
        apply_action(&mut ledger, Action::CommitSolution(JOB, create_solution(objective)));
        let record = get_record(&ledger);
        assert_eq!(
            (record.status, record.get_reported_bound()),
            (JobStatus::Running, expected_bound)
        );
        assert_eq!(record.is_bound_inherited(), expected_bound == STORED_BOUND);
    }
}
