//! Each request takes effect at most once, together with its start.

use shunter_ledger::*;
use shunter_tree::{ObjectiveLattice, Refinement, Subtree};

const JOB: JobId = JobId(1);

#[derive(Default)]
struct Fixture {
    ledger: Ledger,
    unix_ms: u64,
    running_seconds: f64,
}

fn create_job(options: JobOptions, starts: Vec<CheckedStart>) -> Operation {
    let (model, request_id) = (BlobHash::hash_bytes(b"model"), "first".to_owned());
    let spec = JobSpec {
        settings: None,
        request_id,
        name: String::new(),
        model,
        options,
        metadata: "".into(),
    };
    Operation::Submit(NewJob { starts, ..NewJob::from_spec(spec) })
}

fn create_start(objective: f64) -> CheckedStart {
    let blob = BlobHash::hash_bytes(&objective.to_le_bytes());
    let solution = Incumbent { objective, column_count: 1, ..Incumbent::default() };
    let start = Start { blob, outcome: StartOutcome::Accepted, message: String::new() };
    CheckedStart { start, solution: Some(solution), level_model: None }
}

fn create_change(kind: ChangeKind, change: JobChange, start: Option<CheckedStart>) -> Operation {
    Operation::Change { job: JOB, kind, change, start }
}

fn set_time_limit(kind: ChangeKind, seconds: f64) -> Operation {
    let change =
        JobChange { time_limit_seconds: LimitChange::Set(Some(seconds)), ..JobChange::default() };
    create_change(kind, change, None)
}

fn add_start(kind: ChangeKind, start: CheckedStart) -> Operation {
    create_change(kind, JobChange::default(), Some(start))
}

fn create_resume() -> Operation {
    create_change(ChangeKind::Resume, JobChange::default(), None)
}

impl Fixture {
    /// Starts a job with the bound 100.
    fn start_job(options: JobOptions, starts: Vec<CheckedStart>) -> Self {
        let mut fixture = Self::default();
        fixture.apply(create_job(options, starts)).unwrap();
        let lattice = Some(ObjectiveLattice { step: 1.0, offset: 0.0 });
        let blob = BlobHash::hash_bytes(b"presolved");
        fixture.apply(Action::Prepare(JOB, Preparation::Presolved { blob, lattice })).unwrap();
        fixture.apply(Action::RaiseBound(JOB, 100.0.into())).unwrap();
        fixture
    }

    /// Each command passes through a snapshot.
    fn apply(&mut self, action: impl Into<Action>) -> Result<Reply, LedgerError> {
        self.ledger = Ledger::decode_snapshot(&self.ledger.encode_snapshot()).unwrap();
        self.apply_directly(action.into())
    }

    fn apply_directly(&mut self, action: Action) -> Result<Reply, LedgerError> {
        let running_seconds = self.running_seconds;
        let clocks = vec![JobClock { job_id: JOB, running_seconds, connected_thread_seconds: 0.0 }];
        self.ledger.apply(Command {
            unix_ms: self.unix_ms,
            term_id: None,
            run_id: None,
            clocks,
            action,
        })
    }

    fn send_request(&mut self, id: &str, operation: Operation) -> Result<Reply, LedgerError> {
        self.apply(create_request(id, "content", operation))
    }

    fn run_until(&mut self, running_seconds: f64) {
        self.running_seconds = running_seconds;
        self.apply(Action::Tick).unwrap();
    }

    fn get_record(&self) -> &JobRecord {
        &self.ledger.get_job(JOB).unwrap().record
    }

    fn get_result(&self) -> (JobStatus, Option<f64>) {
        (self.get_record().status, self.get_record().get_objective())
    }
}

fn create_request(id: &str, content: &str, operation: Operation) -> Action {
    let [id_hash, content_hash] = [id, content].map(|text| BlobHash::hash_bytes(text.as_bytes()));
    Action::Request(Box::new(Request {
        author: None,
        key: Some(RequestKey { id_hash, content_hash }),
        operation,
    }))
}

#[test]
fn delayed_attempts_undo_no_later_request() {
    let mut fixture = Fixture::start_job(JobOptions::default(), Vec::new());
    let requests = [
        ("short", set_time_limit(ChangeKind::Update, 60.0)),
        ("stop", Operation::Cancel(JOB)),
        ("continue", create_resume()),
        ("long", set_time_limit(ChangeKind::Update, 86_400.0)),
    ];
    for count in 1..=requests.len() {
        let (id, operation) = requests[count - 1].clone();
        fixture.send_request(id, operation).unwrap();
        let expected = fixture.get_record().clone();
        for (id, operation) in requests[..count].iter().cloned() {
            assert_eq!(fixture.send_request(id, operation), Ok(Reply::Done));
            assert_eq!(fixture.get_record(), &expected);
        }
    }
}

#[test]
fn refused_request_stays_refused() {
    let mut fixture = Fixture::default();
    let unknown_job = Err(LedgerError::UnknownJob(JOB));
    assert_eq!(fixture.send_request("early", Operation::Cancel(JOB)), unknown_job);
    let refusal = Err(LedgerError::Refused { code: "bad_input".into(), message: String::new() });
    assert_eq!(fixture.send_request("bad", Operation::RecordResult(refusal.clone())), refusal);
    assert_eq!(fixture.send_request("bad", create_job(JobOptions::default(), Vec::new())), refusal);

    fixture.apply(create_job(JobOptions::default(), Vec::new())).unwrap();
    let is_running = Err(LedgerError::InvalidStatus(JOB, JobStatus::Running));
    assert_eq!(fixture.send_request("delete", Operation::Delete(JOB)), is_running);
    assert_eq!(fixture.send_request("early", Operation::Cancel(JOB)), unknown_job);
    assert_eq!(fixture.get_record().status, JobStatus::Running);
    fixture.apply(Operation::Cancel(JOB)).unwrap();
    assert_eq!(fixture.send_request("delete", Operation::Delete(JOB)), is_running);
    assert_eq!(fixture.get_record().status, JobStatus::Cancelled);
}

#[test]
fn results_outlive_their_job() {
    let mut fixture = Fixture::default();
    let submit = create_job(JobOptions::default(), Vec::new());
    fixture.send_request("submit", submit.clone()).unwrap();
    fixture.apply(Operation::Cancel(JOB)).unwrap();
    for _attempt in 0..2 {
        assert_eq!(fixture.send_request("delete", Operation::Delete(JOB)), Ok(Reply::Done));
    }
    assert_eq!(fixture.send_request("submit", submit), Ok(Reply::Submitted(JOB)));
    assert_eq!(fixture.ledger.iter_jobs().count(), 0);
}

#[test]
fn record_of_a_deleted_job_is_kept_as_long_as_its_requests() {
    let mut fixture = Fixture::start_job(JobOptions::default(), vec![create_start(7.0)]);
    fixture.send_request("cancel", Operation::Cancel(JOB)).unwrap();
    let record = fixture.ledger.get_job(JOB).unwrap().record.clone();
    fixture.send_request("delete", Operation::Delete(JOB)).unwrap();
    fixture.ledger = Ledger::decode_snapshot(&fixture.ledger.encode_snapshot()).unwrap();
    assert_eq!(fixture.ledger.find_deleted_record(JOB), Some(record));
    fixture.unix_ms = 8 * DAY_MS;
    for index in 0..10_000 {
        let operation = Operation::RecordResult(Ok(Reply::Done));
        fixture.apply_directly(create_request(&index.to_string(), "", operation)).unwrap();
    }
    assert_eq!(fixture.ledger.find_deleted_record(JOB), None);
}

#[test]
fn record_of_a_deleted_job_survives_a_clock_that_steps_back() {
    let mut fixture = Fixture::start_job(JobOptions::default(), Vec::new());
    fixture.unix_ms = 2 * DAY_MS;
    fixture.send_request("cancel", Operation::Cancel(JOB)).unwrap();
    fixture.unix_ms = DAY_MS;
    fixture.send_request("delete", Operation::Delete(JOB)).unwrap();
    assert!(fixture.ledger.find_deleted_record(JOB).is_some());
}

#[test]
fn request_id_of_another_request_is_refused() {
    let mut fixture = Fixture::start_job(JobOptions::default(), Vec::new());
    fixture.apply(create_request("id", "60", set_time_limit(ChangeKind::Update, 60.0))).unwrap();
    let result = fixture.apply(create_request("id", "cancel", Operation::Cancel(JOB)));
    assert_eq!(result, Err(LedgerError::RequestIdReused));
}

#[test]
fn result_is_forgotten_only_when_it_is_old_and_many_follow() {
    for (day_count, later_count, is_remembered) in
        [(6, 10_000, true), (8, 9_999, true), (8, 10_000, false)]
    {
        let mut fixture = Fixture::default();
        fixture.send_request("first", Operation::RecordResult(Ok(Reply::Ignored))).unwrap();
        fixture.unix_ms = day_count * DAY_MS;
        for index in 0..later_count {
            let operation = Operation::RecordResult(Ok(Reply::Done));
            fixture.apply_directly(create_request(&index.to_string(), "", operation)).unwrap();
        }
        let result = fixture.send_request("first", Operation::RecordResult(Ok(Reply::Done)));
        assert_eq!(result == Ok(Reply::Ignored), is_remembered);
    }
}

#[test]
fn clock_jumps_do_not_end_the_retention_of_a_result() {
    let mut fixture = Fixture::default();
    fixture.apply(Action::AdoptRules(shunter_ledger::Rules::LATEST)).unwrap();
    fixture.send_request("first", Operation::RecordResult(Ok(Reply::Ignored))).unwrap();
    let mut request_ids = 0..;
    let mut is_remembered_after = |times: Vec<u64>| {
        for (unix_ms, id) in times.into_iter().zip(&mut request_ids) {
            fixture.unix_ms = unix_ms;
            let operation = Operation::RecordResult(Ok(Reply::Done));
            fixture.apply_directly(create_request(&id.to_string(), "", operation)).unwrap();
        }
        fixture.send_request("first", Operation::RecordResult(Ok(Reply::Done)))
            == Ok(Reply::Ignored)
    };
    assert!(is_remembered_after(vec![0; 10_000]));
    assert!(is_remembered_after([8 * DAY_MS, 0, 9_999 * DAY_MS, 0].repeat(6)));
    assert!(is_remembered_after((0..=7 * 24).map(|hour| hour * DAY_MS / 24).collect()));
    assert!(!is_remembered_after(vec![8 * DAY_MS]));
}

#[test]
fn only_a_new_resume_removes_an_expired_limit() {
    let options = JobOptions { time_limit_seconds: Some(3.0), ..JobOptions::default() };
    let mut fixture = Fixture::start_job(options, Vec::new());
    fixture.apply(Operation::Cancel(JOB)).unwrap();
    fixture.send_request("resume", create_resume()).unwrap();
    fixture.run_until(3.0);
    assert_eq!(fixture.send_request("resume", create_resume()), Ok(Reply::Done));
    assert_eq!(fixture.get_record().status, JobStatus::TimeLimit);

    let result = fixture.apply(set_time_limit(ChangeKind::Resume, 2.0));
    assert!(matches!(result, Err(LedgerError::TimeLimitExpired { .. })), "{result:?}");
    fixture.send_request("another resume", create_resume()).unwrap();
    let record = fixture.get_record();
    assert_eq!((record.status, record.spec.options.time_limit_seconds), (JobStatus::Running, None));
}

#[test]
fn start_is_committed_before_its_request_ends_the_job() {
    let mut fixture = Fixture::default();
    let options = JobOptions { time_limit_seconds: Some(0.0), ..JobOptions::default() };
    fixture.apply(create_job(options, vec![create_start(150.0)])).unwrap();
    assert_eq!(fixture.get_result(), (JobStatus::TimeLimit, Some(150.0)));

    let mut fixture = Fixture::start_job(JobOptions::default(), vec![create_start(150.0)]);
    let change = JobChange { gap: Some(0.5), ..JobChange::default() };
    fixture.apply(create_change(ChangeKind::Update, change, Some(create_start(120.0)))).unwrap();
    assert_eq!(fixture.get_result(), (JobStatus::GapLimit, Some(120.0)));
    fixture.apply(add_start(ChangeKind::Resume, create_start(100.0))).unwrap();
    assert_eq!(fixture.get_result(), (JobStatus::Optimal, Some(100.0)));
}

#[test]
fn restart_gives_its_start_to_a_job_without_open_leaves() {
    let options = JobOptions { gap: 0.1, ..JobOptions::default() };
    let mut fixture = Fixture::start_job(options, vec![create_start(150.0)]);
    let job = fixture.ledger.get_job(JOB).unwrap();
    let (leaf_id, cutoff) = (job.get_root_id().unwrap(), job.get_cutoff().value);
    let refinements = vec![Refinement { leaf_id, subtree: Subtree::closed(0), cutoff }];
    let statistics = Default::default();
    let batch = RefinementBatch { worker: WorkerId(0), sequence: 0, refinements, statistics };
    fixture.apply(Action::Refine(JOB, vec![batch])).unwrap();
    let result = fixture.apply(add_start(ChangeKind::Resume, create_start(140.0)));
    assert_eq!(result, Err(LedgerError::NothingToResume(JOB)));
    for (objective, status) in [(140.0, JobStatus::GapLimit), (135.0, JobStatus::Optimal)] {
        fixture.apply(add_start(ChangeKind::Restart, create_start(objective))).unwrap();
        assert_eq!(fixture.get_result(), (status, Some(objective)));
    }
}

#[test]
fn repeated_start_becomes_the_latest_with_its_own_outcome() {
    let partial = CheckedStart::create_pending(BlobHash::hash_bytes(b"partial"), String::new());
    let (feasible, blob) = (create_start(150.0), partial.start.blob);
    let mut fixture = Fixture::start_job(JobOptions::default(), vec![feasible.clone()]);
    fixture.apply(add_start(ChangeKind::Update, partial.clone())).unwrap();
    let outcome = StartOutcome::Repaired;
    fixture.apply(Action::ReportStart { job: JOB, blob, outcome, message: String::new() }).unwrap();
    let cases = [(&feasible, StartOutcome::Accepted), (&partial, StartOutcome::Repaired)];
    for (start, expected) in cases.into_iter().cycle().take(6) {
        fixture.apply(add_start(ChangeKind::Update, start.clone())).unwrap();
        let starts = &fixture.get_record().starts;
        let latest = starts.last().unwrap();
        assert_eq!((latest.blob, latest.outcome), (start.start.blob, expected));
        assert_eq!((starts[0].blob, starts.len()), (feasible.start.blob, 3));
    }
}

#[test]
fn start_beyond_the_cutoff_is_ignored() {
    let blob = BlobHash::hash_bytes(b"partial");
    let starts = vec![create_start(150.0), CheckedStart::create_pending(blob, String::new())];
    let options = JobOptions { objective_limit: Some(120.0), ..JobOptions::default() };
    let mut fixture = Fixture::start_job(options, starts);
    let outcome = StartOutcome::Repaired;
    fixture.apply(Action::ReportStart { job: JOB, blob, outcome, message: String::new() }).unwrap();
    let outcomes = Vec::from_iter(fixture.get_record().starts.iter().map(|start| start.outcome));
    assert_eq!(outcomes, [StartOutcome::Ignored; 2]);
    assert_eq!(fixture.get_result(), (JobStatus::Running, None));
}

#[test]
fn job_with_a_refuted_bound_cannot_resume() {
    let mut fixture = Fixture::start_job(JobOptions::default(), Vec::new());
    fixture.apply(add_start(ChangeKind::Update, create_start(90.0))).unwrap();
    assert_eq!(fixture.apply(create_resume()), Err(LedgerError::BoundRefuted(JOB)));
    fixture.apply(add_start(ChangeKind::Restart, create_start(90.0))).unwrap();
    assert_eq!(fixture.get_result(), (JobStatus::Failed, Some(90.0)));
    assert!(!fixture.get_record().is_resumable() && fixture.get_record().message.is_some());
}

#[test]
fn replacement_applies_only_with_the_last_objective_of_the_replaced_job() {
    let create_replacement = |replaced_objective| {
        let Operation::Submit(mut job) = create_job(JobOptions::default(), Vec::new()) else {
            unreachable!()
        };
        (job.spec.request_id, job.replaced_job) = ("second".to_owned(), Some(JOB));
        let hash = BlobHash::hash_bytes(b"second");
        let key = Some(RequestKey { id_hash: hash, content_hash: hash });
        let operation = Operation::Submit(NewJob { replaced_objective, ..job });
        Action::Request(Box::new(Request { key, operation, author: None }))
    };
    let mut fixture = Fixture::start_job(JobOptions::default(), vec![create_start(150.0)]);
    for outdated_objective in [None, Some(200.0)] {
        assert_eq!(fixture.apply(create_replacement(outdated_objective)), Ok(Reply::Ignored));
        assert_eq!(fixture.ledger.iter_jobs().count(), 1);
        assert_eq!(fixture.ledger.iter_running_jobs().next().unwrap().record.id, JOB);
    }
    for objective in [Some(150.0), Some(200.0)] {
        assert_eq!(fixture.apply(create_replacement(objective)), Ok(Reply::Submitted(JobId(2))));
    }
}

#[test]
fn usage_includes_the_time_before_version_6_and_outlasts_the_job() {
    let mut fixture = Fixture::start_job(JobOptions::default(), Vec::new());
    let apply_at = |fixture: &mut Fixture, day: u64, connected_thread_seconds, action| {
        let clocks = vec![JobClock { job_id: JOB, running_seconds: 0.0, connected_thread_seconds }];
        let command =
            Command { unix_ms: day * DAY_MS, term_id: None, run_id: None, clocks, action };
        fixture.ledger.apply(command).unwrap();
    };
    apply_at(&mut fixture, 1, 10.0, Action::Tick);
    assert!(fixture.ledger.usage.is_empty());
    apply_at(&mut fixture, 2, 30.0, Action::AdoptRules(Rules::Version6));
    apply_at(&mut fixture, 3, 70.0, Action::Tick);
    // A delayed command has an earlier reading.
    apply_at(&mut fixture, 3, 50.0, Operation::Cancel(JOB).into());
    fixture.apply(Operation::Delete(JOB)).unwrap();
    let get_totals = |day: u64| Vec::from_iter(fixture.ledger.usage.iter_totals(day * DAY_MS));
    assert_eq!(
        [0, 3, 4].map(get_totals),
        [70.0, 40.0, 0.0].map(|seconds| [(CLUSTER_USER, seconds)])
    );
}
