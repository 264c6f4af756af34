//! The objective levels of one job under the rules of version 4. `plan_order` has the later rules.

use shunter_ledger::*;
use shunter_tree::{LeafId, ObjectiveLattice, Refinement, Subtree};

pub const JOB: JobId = JobId(1);

pub struct Fixture(pub Ledger);

fn hash_model(limit: f64) -> BlobHash {
    BlobHash::hash_bytes(&limit.to_le_bytes())
}

fn create_solution(objective: f64) -> Incumbent {
    let base_blob = Some(BlobHash::hash_bytes(&objective.to_be_bytes()));
    Incumbent { objective, base_blob, ..Incumbent::default() }
}

pub fn create_preparation() -> Action {
    let lattice = Some(ObjectiveLattice { step: 1.0, offset: 0.0 });
    Action::Prepare(
        JOB,
        Preparation::Presolved { blob: BlobHash::hash_bytes(b"presolved"), lattice },
    )
}

impl Fixture {
    /// Returns a job of two levels, whose first one has a tree and the objective 5.
    fn start_job(options: JobOptions) -> Self {
        let (request_id, name, metadata) = Default::default();
        let spec = JobSpec {
            settings: None,
            request_id,
            name,
            model: hash_model(f64::INFINITY),
            options,
            metadata,
        };
        let level_bounds = vec![0.0, f64::NEG_INFINITY];
        let mut fixture = Self(Ledger::default());
        fixture.apply_action(Operation::Submit(NewJob { level_bounds, ..NewJob::from_spec(spec) }));
        fixture.apply_action(create_preparation());
        fixture.commit_solution(5.0);
        fixture
    }

    /// Each command passes through a snapshot.
    fn apply_in_run(
        &mut self,
        run_id: Option<RunId>,
        action: Action,
    ) -> Result<Reply, LedgerError> {
        self.0 = Ledger::decode_snapshot(&self.0.encode_snapshot()).unwrap();
        self.0.apply(Command { unix_ms: 0, term_id: None, run_id, clocks: Vec::new(), action })
    }

    pub fn apply_action(&mut self, action: impl Into<Action>) -> Reply {
        self.apply_in_run(None, action.into()).unwrap()
    }

    pub fn get_job(&self) -> &Job {
        self.0.get_job(JOB).unwrap()
    }

    pub fn get_record(&self) -> &JobRecord {
        &self.get_job().record
    }

    pub fn list_objectives(&self) -> Vec<Option<f64>> {
        self.get_record().list_levels().iter().map(Level::get_objective).collect()
    }

    fn commit_solution(&mut self, objective: f64) -> Reply {
        self.apply_action(Action::CommitSolution(JOB, create_solution(objective)))
    }

    pub fn refine_leaf(&mut self, leaf_id: LeafId, subtree: Subtree, cutoff: f64) {
        let (worker, statistics) = (WorkerId(0), Default::default());
        let refinements = vec![Refinement { leaf_id, subtree, cutoff }];
        let sequence = self.get_job().search.get_next_sequence(worker);
        let batch = RefinementBatch { worker, sequence, refinements, statistics };
        self.apply_action(Action::Refine(JOB, vec![batch]));
    }

    pub fn raise_bound(&mut self, bound: f64) {
        self.refine_leaf(
            self.get_job().get_root_id().unwrap(),
            Subtree::open(bound),
            f64::INFINITY,
        );
    }

    fn begin_second_level(&mut self, previous_objective: f64, objective: f64) -> Reply {
        let (model, solution) = (hash_model(previous_objective), Some(create_solution(objective)));
        let setup = LevelSetup {
            model,
            previous_objective: Some(previous_objective),
            solution,
            unrepaired_starts: Vec::new(),
            previous_limit: None,
            candidate_key: None,
        };
        let reply = self
            .apply_action(Action::SwitchLevel(JOB, LevelSwitch { index: 1, setup: Some(setup) }));
        self.apply_action(create_preparation());
        reply
    }

    fn begin_guide(&mut self) -> Reply {
        let (previous_objective, solution, unrepaired_starts) = Default::default();
        let setup = Some(LevelSetup {
            model: hash_model(0.5),
            previous_objective,
            solution,
            unrepaired_starts,
            previous_limit: None,
            candidate_key: None,
        });
        let reply = self.apply_action(Action::SwitchLevel(JOB, LevelSwitch { index: 0, setup }));
        self.apply_action(create_preparation());
        reply
    }

    pub fn return_to_level(&mut self, index: usize) {
        let switch = Action::SwitchLevel(JOB, LevelSwitch { index, setup: None });
        assert_eq!(self.apply_action(switch), Reply::Done);
    }

    fn add_start(&mut self, limit: f64, objective: f64) {
        let mut start = CheckedStart::create_pending(hash_model(-objective), String::new());
        start.start.outcome = StartOutcome::Accepted;
        (start.solution, start.level_model) =
            (Some(create_solution(objective)), Some(hash_model(limit)));
        let (kind, change) = (ChangeKind::Update, JobChange::default());
        self.apply_action(Operation::Change { job: JOB, kind, change, start: Some(start) });
    }
}

#[test]
fn gap_and_cutoff_apply_only_to_the_last_level() {
    let options = JobOptions { gap: 0.5, objective_limit: Some(-10.0), ..JobOptions::default() };
    let mut fixture = Fixture::start_job(options);
    for (bound, expected) in [(4.0, false), (5.0, true)] {
        fixture.raise_bound(bound);
        let record = fixture.get_record();
        assert_eq!(
            (record.status, record.list_levels()[0].is_proven()),
            (JobStatus::Running, expected)
        );
        assert_eq!(record.get_last_level_result(), (None, f64::NEG_INFINITY));
    }
    fixture.begin_second_level(5.0, 100.0);
    assert_eq!(fixture.list_objectives(), [Some(5.0), None]);
    assert_eq!(fixture.get_record().get_best_solution(), Some(&create_solution(5.0)));
    assert!(fixture.0.list_blobs().contains(&create_solution(5.0).base_blob.unwrap()));
    fixture.commit_solution(-20.0);
    fixture.raise_bound(-25.0);
    assert_eq!(fixture.get_record().status, JobStatus::GapLimit);
}

#[test]
fn results_of_an_earlier_level_change_nothing() {
    let mut fixture = Fixture::start_job(JobOptions::default());
    let (run_id, root_id) = (fixture.get_record().get_run_id(), fixture.get_job().get_root_id());
    fixture.begin_second_level(5.0, 100.0);
    let expected = fixture.0.encode_snapshot();
    for action in [
        Action::CommitSolution(JOB, create_solution(4.0)),
        Action::Prepare(JOB, Preparation::Infeasible(Conflict::default())),
        Action::RestartTree { job: JOB, tree_epoch: 0 },
        Action::ReportUnboundedRay(JOB),
        Action::Fail(JOB, String::new()),
        Action::SwitchLevel(JOB, LevelSwitch { index: 0, setup: None }),
    ] {
        assert_eq!(
            fixture.apply_in_run(Some(run_id), action),
            Err(LedgerError::LevelSwitched(JOB))
        );
        assert!(fixture.0.encode_snapshot() == expected);
    }
    // Both levels have the same presolve result here, but not the same leaf ids.
    fixture.refine_leaf(root_id.unwrap(), Subtree::closed(0), f64::INFINITY);
    assert_eq!(
        (fixture.get_record().open_node_count, fixture.get_record().bound),
        (1, f64::NEG_INFINITY)
    );
}

#[test]
fn level_does_not_begin_with_an_outdated_limit_or_twice() {
    let mut fixture = Fixture::start_job(JobOptions::default());
    fixture.commit_solution(4.0);
    assert_eq!(fixture.begin_second_level(5.0, 100.0), Reply::Ignored);
    assert_eq!(fixture.begin_second_level(4.0, 110.0), Reply::Done);
    assert_eq!(fixture.begin_second_level(4.0, 120.0), Reply::Ignored);
    assert_eq!(fixture.list_objectives(), [Some(4.0), Some(110.0)]);
}

#[test]
fn job_is_optimal_only_after_the_proof_of_each_level() {
    let mut fixture = Fixture::start_job(JobOptions::default());
    fixture.raise_bound(3.0);
    fixture.begin_second_level(5.0, 100.0);
    fixture.raise_bound(100.0);
    assert_eq!(fixture.get_record().status, JobStatus::Running);
    fixture.return_to_level(0);
    assert_eq!((fixture.get_record().bound, fixture.get_record().open_node_count), (3.0, 1));
    assert_eq!(fixture.get_record().get_last_level_result(), (Some(100.0), 100.0));
    fixture.raise_bound(5.0);
    fixture.return_to_level(1);
    assert_eq!(fixture.get_record().status, JobStatus::Optimal);
    assert!(!fixture.get_record().is_resumable());
}

#[test]
fn unproven_level_gives_gap_limit_and_its_improvement_discards_the_next_level() {
    let mut fixture = Fixture::start_job(JobOptions { gap: 0.01, ..JobOptions::default() });
    fixture.begin_second_level(5.0, 100.0);
    fixture.raise_bound(100.0);
    assert_eq!(fixture.get_record().status, JobStatus::GapLimit);
    let change = JobChange { gap: Some(0.0), ..JobChange::default() };
    fixture.apply_action(Operation::create_change(JOB, ChangeKind::Resume, change));
    fixture.return_to_level(0);
    fixture.commit_solution(4.0);
    assert_eq!(fixture.list_objectives(), [Some(4.0), None]);
    assert!(!fixture.0.list_blobs().contains(&hash_model(5.0)));
}

#[test]
fn solution_at_the_trivial_bound_proves_its_level_and_the_job_can_stop_there() {
    let mut fixture = Fixture::start_job(JobOptions::default());
    fixture.commit_solution(0.0);
    fixture.apply_action(Operation::Cancel(JOB));
    let record = fixture.get_record();
    assert!(record.list_levels()[0].is_proven() && record.is_resumable());
    assert_eq!(record.get_best_objective(), Some(0.0));
}

#[test]
fn start_counts_only_for_the_level_that_it_was_checked_against() {
    let mut fixture = Fixture::start_job(JobOptions::default());
    fixture.begin_second_level(5.0, 100.0);
    fixture.add_start(f64::INFINITY, 6.0);
    assert_eq!(fixture.list_objectives(), [Some(5.0), Some(100.0)]);
    fixture.add_start(5.0, 90.0);
    assert_eq!(fixture.list_objectives(), [Some(5.0), Some(90.0)]);
    fixture.add_start(f64::INFINITY, 4.0);
    fixture.add_start(5.0, 1.0);
    assert_eq!(fixture.list_objectives(), [Some(4.0), None]);
    assert_eq!(fixture.get_record().starts.last().unwrap().outcome, StartOutcome::Pending);
}

#[test]
fn guide_gives_its_level_solutions_but_no_bound() {
    let mut fixture = Fixture::start_job(JobOptions::default());
    fixture.raise_bound(2.0);
    assert_eq!(fixture.begin_guide(), Reply::Done);
    fixture.commit_solution(4100.0);
    assert_eq!(fixture.get_record().get_best_objective(), Some(5.0));
    let tie = Incumbent { column_count: 7, ..create_solution(4.0) };
    for solution in [create_solution(4.0), tie.clone(), create_solution(4.5)] {
        fixture.apply_action(Action::CommitGuidedSolution(JOB, solution));
    }
    fixture.raise_bound(4100.0);
    fixture.apply_action(Action::ReportUnboundedRay(JOB));
    for has_guide in [true, false] {
        let (record, blobs) = (fixture.get_record(), fixture.0.list_blobs());
        assert_eq!((record.status, record.get_best_solution()), (JobStatus::Running, Some(&tie)));
        assert_eq!((record.list_levels()[0].bound, record.list_levels()[0].outcome), (2.0, None));
        assert!(blobs.contains(&tie.base_blob.unwrap()));
        assert_eq!(blobs.contains(&hash_model(0.5)), has_guide);
        if has_guide {
            fixture.return_to_level(0);
        }
    }
    assert_eq!(fixture.begin_guide(), Reply::Ignored);
    let late_solution = Action::CommitGuidedSolution(JOB, create_solution(3.0));
    assert_eq!(fixture.apply_action(late_solution), Reply::Ignored);
}

#[test]
fn audit_archive_of_an_earlier_level_stays_referenced() {
    let mut fixture = Fixture::start_job(JobOptions { is_audited: true, ..JobOptions::default() });
    fixture.raise_bound(4.0);
    let (archive, _) = fixture.get_job().search.audit_log.encode_archive();
    let action = Action::ArchiveAudit { job: JOB, tree_epoch: 0, archive };
    assert_eq!(fixture.apply_action(action), Reply::Done);
    fixture.raise_bound(5.0);
    assert_eq!(fixture.begin_second_level(5.0, 100.0), Reply::Done);
    assert!(fixture.0.list_blobs().contains(&archive.blob));
}
