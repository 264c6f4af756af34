//! The promises that the ledger keeps by itself, as short scripts.

use shunter_assignment::TaskKind;
use shunter_ledger::*;
use shunter_tree::SubtreeNode::{self, Open};
use shunter_tree::{Branch, LeafId, ObjectiveLattice, Refinement, Statistics, Subtree};

pub const JOB: JobId = JobId(1);
pub const CLOSED: SubtreeNode = SubtreeNode::Closed { solution_count: 0 };
pub const SPLIT: SubtreeNode = SubtreeNode::Branch(Branch { column: 3, value: 0 });
pub const NO_CUTOFF: f64 = f64::INFINITY;

pub struct Fixture(pub Ledger);

pub fn make_submit(request_id: &str, options: JobOptions, replaced_job: Option<JobId>) -> Action {
    let model = BlobHash::hash_bytes(b"model");
    let (request_id, name, metadata) = (request_id.into(), String::new(), Default::default());
    let spec = JobSpec { settings: None, request_id, name, model, options, metadata };
    Operation::Submit(NewJob { replaced_job, ..NewJob::from_spec(spec) }).into()
}

impl Fixture {
    pub fn start_job(options: JobOptions) -> Self {
        Self::start_job_with_lattice(options, Some(ObjectiveLattice { step: 1.0, offset: 0.0 }))
    }

    fn start_job_with_lattice(options: JobOptions, lattice: Option<ObjectiveLattice>) -> Self {
        let mut fixture = Self(Ledger::default());
        fixture.apply(make_submit("first", options, None)).unwrap();
        let blob = BlobHash::hash_bytes(b"presolved");
        fixture.apply(Action::Prepare(JOB, Preparation::Presolved { blob, lattice })).unwrap();
        fixture
    }

    /// Each command passes through a snapshot, so that each script also tests recovery.
    pub fn apply(&mut self, action: Action) -> Result<Reply, LedgerError> {
        self.0 = Ledger::decode_snapshot(&self.0.encode_snapshot()).unwrap();
        self.0.apply(Command {
            unix_ms: 0,
            term_id: None,
            run_id: None,
            clocks: Vec::new(),
            action,
        })
    }

    pub fn get_record(&self) -> &JobRecord {
        &self.0.get_job(JOB).unwrap().record
    }

    pub fn get_best_leaf(&self) -> LeafId {
        let leaves = self.0.get_job(JOB).unwrap().search.tree.as_ref().unwrap().iter_leaves();
        leaves.min_by(|left, right| left.1.total_cmp(&right.1)).unwrap().0
    }

    pub fn send_batch(
        &mut self,
        (worker, sequence): (u64, u64),
        leaf_id: LeafId,
        nodes: &[SubtreeNode],
        cutoff: f64,
    ) -> RefinementOutcome {
        let subtree = Subtree::try_from(nodes.to_vec()).unwrap();
        let batch = RefinementBatch {
            worker: WorkerId(worker),
            sequence,
            refinements: vec![Refinement { leaf_id, subtree, cutoff }],
            statistics: Statistics { node_count: 10, ..Statistics::default() },
        };
        let reply = self.apply(Action::Refine(JOB, vec![batch]));
        let Ok(Reply::Refined(mut outcomes)) = reply else { panic!("{reply:?}") };
        outcomes.remove(0)
    }

    pub fn refine_best_leaf(&mut self, nodes: &[SubtreeNode], cutoff: f64) -> RefinementOutcome {
        let sequence = self.0.get_job(JOB).unwrap().search.get_next_sequence(WorkerId(0));
        self.send_batch((0, sequence), self.get_best_leaf(), nodes, cutoff)
    }

    pub fn commit_solution(&mut self, objective: f64) -> Reply {
        let blob = BlobHash::hash_bytes(&objective.to_le_bytes());
        let solution =
            Incumbent { objective, column_count: 1, base_blob: Some(blob), ..Incumbent::default() };
        self.apply(Action::CommitSolution(JOB, solution)).unwrap()
    }
}

#[test]
fn a_leaf_is_consumed_and_counted_once() {
    let mut fixture = Fixture::start_job(JobOptions { is_counting: true, ..Default::default() });
    let root = fixture.get_best_leaf();
    let nodes = [SPLIT, SubtreeNode::Closed { solution_count: 5 }, Open { bound: 0.0 }];
    assert_eq!(
        fixture.send_batch((1, 1), root, &nodes, NO_CUTOFF),
        RefinementOutcome::NotYetApplicable { expected_sequence: 0 }
    );
    fixture.send_batch((1, 0), root, &nodes, NO_CUTOFF);
    assert_eq!(
        fixture.send_batch((1, 0), root, &nodes, NO_CUTOFF),
        RefinementOutcome::AlreadyApplied
    );
    assert_eq!(
        fixture.send_batch((2, 0), root, &nodes, NO_CUTOFF),
        RefinementOutcome::Applied { superseded: vec![root], rejected: vec![] }
    );
    fixture.refine_best_leaf(&[SubtreeNode::Closed { solution_count: 2 }], NO_CUTOFF);
    let record = fixture.get_record();
    assert_eq!((record.status, record.solution_count), (JobStatus::Counted, 7));
    assert_eq!(record.statistics.node_count, 20);
}

#[test]
fn a_cutoff_needs_a_committed_solution() {
    let mut fixture = Fixture::start_job(JobOptions::default());
    let root = fixture.get_best_leaf();
    fixture.commit_solution(11.0);
    assert_eq!(
        fixture.refine_best_leaf(&[CLOSED], 10.0),
        RefinementOutcome::Applied { superseded: vec![], rejected: vec![root] }
    );
    assert_eq!(fixture.get_record().status, JobStatus::Running);
    fixture.commit_solution(10.0);
    assert_eq!(fixture.commit_solution(10.0), Reply::Ignored);
    fixture.refine_best_leaf(&[CLOSED], 10.0);
    assert_eq!(
        (fixture.get_record().status, fixture.get_record().bound),
        (JobStatus::Optimal, 10.0)
    );
}

#[test]
fn the_bound_is_rounded_and_never_decreases() {
    let mut fixture = Fixture::start_job(JobOptions::default());
    fixture.refine_best_leaf(&[SPLIT, Open { bound: 4.2 }, Open { bound: 8.5 }], NO_CUTOFF);
    assert_eq!(fixture.get_record().bound, 5.0);
    fixture.refine_best_leaf(&[SPLIT, Open { bound: 1.0 }, CLOSED], NO_CUTOFF);
    assert_eq!((fixture.get_record().bound, fixture.get_record().open_node_count), (5.0, 2));
    fixture.commit_solution(9.0);
    assert_eq!(fixture.get_record().open_node_count, 1);
}

#[test]
fn a_tree_pruned_by_the_gap_is_not_optimal() {
    let mut fixture = Fixture::start_job(JobOptions { gap: 0.1, ..Default::default() });
    fixture.commit_solution(100.0);
    let cutoff = fixture.0.get_job(JOB).unwrap().get_cutoff().value;
    fixture.refine_best_leaf(&[SPLIT, CLOSED, Open { bound: 50.0 }], cutoff);
    let change = JobChange { gap: Some(0.0), ..Default::default() };
    let refusal = LedgerError::GapAlreadyPruned { job: JOB, gap: 0.0 };
    assert_eq!(
        fixture.apply(Operation::create_change(JOB, ChangeKind::Update, change).into()),
        Err(refusal)
    );
    fixture.refine_best_leaf(&[CLOSED], cutoff);
    assert_eq!(
        (fixture.get_record().status, fixture.get_record().bound),
        (JobStatus::GapLimit, 90.0)
    );
}

#[test]
fn an_empty_tree_without_a_solution_depends_on_the_objective_limit() {
    for (objective_limit, cutoff, expected_status) in
        [(None, NO_CUTOFF, JobStatus::Infeasible), (Some(7.0), 8.0, JobStatus::Cutoff)]
    {
        let mut fixture = Fixture::start_job(JobOptions { objective_limit, ..Default::default() });
        fixture.refine_best_leaf(&[CLOSED], cutoff);
        assert_eq!(fixture.get_record().status, expected_status);
    }
}

#[test]
fn an_exact_solution_below_the_bound_fails_the_job() {
    let mut fixture = Fixture::start_job(JobOptions::default());
    fixture.refine_best_leaf(&[Open { bound: 5.0 }], NO_CUTOFF);
    fixture.commit_solution(4.0);
    assert_eq!(fixture.get_record().status, JobStatus::Failed);
}

#[test]
fn only_quarantined_leaves_fail_the_job_and_keep_the_bound() {
    let mut fixture = Fixture::start_job(JobOptions::default());
    fixture.refine_best_leaf(&[Open { bound: 5.0 }], NO_CUTOFF);
    fixture.apply(Action::Quarantine(JOB, vec![fixture.get_best_leaf()])).unwrap();
    assert_eq!((fixture.get_record().status, fixture.get_record().bound), (JobStatus::Failed, 5.0));
}

#[test]
fn a_replaced_job_keeps_its_tree_and_resumes() {
    let mut fixture = Fixture::start_job(JobOptions::default());
    fixture.refine_best_leaf(&[SPLIT, Open { bound: 1.0 }, Open { bound: 2.0 }], NO_CUTOFF);
    fixture.apply(make_submit("second", JobOptions::default(), None)).unwrap();
    for _retry in 0..2 {
        let reply = fixture.apply(make_submit("third", JobOptions::default(), Some(JOB)));
        assert_eq!(reply, Ok(Reply::Submitted(JobId(3))));
    }
    assert_eq!(fixture.get_record().status, JobStatus::Cancelled);
    fixture
        .apply(Operation::create_change(JOB, ChangeKind::Resume, JobChange::default()).into())
        .unwrap();
    let queue: Vec<_> = fixture.0.iter_queue().map(|job| job.record.id.0).collect();
    assert_eq!((queue, fixture.get_record().open_node_count), (vec![3, 2, 1], 2));
}

#[test]
fn a_root_state_is_replaced_only_by_its_successor_and_outlives_a_cancel() {
    let mut fixture = Fixture::start_job(JobOptions::default());
    let create_part = |(version, bound): (u64, f64)| RootPart {
        version,
        blob: BlobHash::hash_bytes(&bound.to_le_bytes()),
        bound,
    };
    let is_taken = [(2, 1.0), (1, 10.0), (1, 11.0), (2, 9.0), (2, 12.0)].map(|state| {
        fixture.apply(Action::CommitRoot(JOB, TaskKind::Relax, create_part(state)))
            == Ok(Reply::Done)
    });
    assert_eq!(is_taken, [false, true, false, false, true]);
    fixture.apply(Operation::Cancel(JOB).into()).unwrap();
    fixture
        .apply(Operation::create_change(JOB, ChangeKind::Resume, JobChange::default()).into())
        .unwrap();
    let (current, blobs) = (create_part((2, 12.0)), fixture.0.list_blobs());
    assert_eq!(fixture.0.get_job(JOB).unwrap().search.root.parts[TaskKind::Relax], Some(current));
    assert!(blobs.contains(&current.blob) && !blobs.contains(&create_part((1, 10.0)).blob));
    assert_eq!(fixture.get_record().bound, f64::NEG_INFINITY);
}

#[test]
fn a_confirmed_bound_keeps_its_certificate_and_is_not_copied_into_leaves() {
    let mut fixture = Fixture::start_job(JobOptions { is_audited: true, ..JobOptions::default() });
    fixture.refine_best_leaf(&[SPLIT, Open { bound: 3.0 }, Open { bound: 5.0 }], NO_CUTOFF);
    let certificates = [6.0_f64, 7.0, 4.0].map(|bound| {
        let blob = BlobHash::hash_bytes(&bound.to_le_bytes());
        let confirmed = shunter_ledger::ConfirmedBound { bound, certificate: Some(blob) };
        fixture.apply(Action::RaiseBound(JOB, confirmed)).unwrap();
        blob
    });
    assert_eq!(
        certificates.map(|blob| fixture.0.list_blobs().contains(&blob)),
        [false, true, false]
    );
    let tree = fixture.0.get_job(JOB).unwrap().search.tree.as_ref().unwrap();
    assert_eq!((fixture.get_record().bound, tree.get_lowest_bound()), (7.0, 3.0));
    fixture.apply(Action::RaiseBound(JOB, f64::INFINITY.into())).unwrap();
    assert_eq!(fixture.get_record().status, JobStatus::Infeasible);
}

#[test]
fn a_confirmed_bound_can_end_the_job() {
    let mut fixture = Fixture::start_job(JobOptions::default());
    fixture.refine_best_leaf(&[SPLIT, Open { bound: 3.0 }, Open { bound: 5.0 }], NO_CUTOFF);
    fixture.commit_solution(9.0);
    fixture.apply(Action::RaiseBound(JOB, 6.0.into())).unwrap();
    assert_eq!((fixture.get_record().bound, fixture.get_record().open_node_count), (6.0, 2));
    fixture.apply(Action::RaiseBound(JOB, 8.5.into())).unwrap();
    let record = fixture.get_record();
    assert_eq!((record.status, record.open_node_count), (JobStatus::Optimal, 0));
}

#[test]
fn a_restart_keeps_the_bound_and_refuses_the_leaves_of_the_old_tree() {
    let mut fixture = Fixture::start_job(JobOptions::default());
    let old_root = fixture.get_best_leaf();
    fixture.refine_best_leaf(&[SPLIT, Open { bound: 3.0 }, Open { bound: 5.0 }], NO_CUTOFF);
    let restart = Action::RestartTree { job: JOB, tree_epoch: 0 };
    assert_eq!(fixture.apply(restart.clone()), Ok(Reply::Done));
    assert_eq!(fixture.apply(restart.clone()), Ok(Reply::Ignored));
    assert_eq!(
        fixture.send_batch((1, 0), old_root, &[CLOSED], NO_CUTOFF),
        RefinementOutcome::Applied { superseded: vec![old_root], rejected: vec![] }
    );
    let tree = fixture.0.get_job(JOB).unwrap().search.tree.as_ref().unwrap();
    assert_eq!(Vec::from_iter(tree.iter_leaves()), [(tree.root_id(), 3.0)]);

    let mut fixture = Fixture::start_job(JobOptions { is_counting: true, ..Default::default() });
    assert_eq!(fixture.apply(restart), Ok(Reply::Ignored));
}

#[test]
fn a_solution_that_undercuts_the_bound_fails_the_job() {
    let mut fixture = Fixture::start_job(JobOptions::default());
    fixture.commit_solution(9.0);
    fixture.apply(Action::RaiseBound(JOB, 6.0.into())).unwrap();
    for (objective, expected_status) in [(7.0, JobStatus::Running), (5.5, JobStatus::Failed)] {
        fixture.commit_solution(objective);
        let record = fixture.get_record();
        assert_eq!((record.status, record.get_objective()), (expected_status, Some(objective)));
    }
}

#[test]
fn a_solution_that_needs_the_tolerance_does_not_lower_the_reported_bound() {
    let mut fixture = Fixture::start_job(JobOptions::default());
    fixture.commit_solution(9.0);
    fixture.apply(Action::RaiseBound(JOB, 6.0.into())).unwrap();
    let incumbent = fixture.get_record().incumbent.clone().unwrap();
    let solution = Incumbent { objective: 6.0 - 4e-7, ..incumbent };
    fixture.apply(Action::CommitSolution(JOB, solution)).unwrap();
    let record = fixture.get_record();
    let reported_bound = record.bound.min(record.get_objective().unwrap());
    assert!(reported_bound >= 6.0, "reported_bound={reported_bound}");
}

#[test]
fn an_optimal_job_without_a_lattice_keeps_its_proven_bound() {
    let mut fixture = Fixture::start_job_with_lattice(JobOptions::default(), None);
    fixture.commit_solution(5e9);
    let cutoff = fixture.0.get_job(JOB).unwrap().get_cutoff().value;
    fixture.refine_best_leaf(&[CLOSED], cutoff);
    let record = fixture.get_record();
    assert_eq!((record.status, record.bound), (JobStatus::Optimal, cutoff));
    assert!((5e9 - 5.0..5e9 - 4.9).contains(&cutoff), "{cutoff}");
}

#[test]
fn a_large_integral_objective_is_proven_and_refuted_exactly() {
    const BOUND: f64 = 8e15;
    for (objective, expected_status) in [
        (BOUND + 1.0, JobStatus::Running),
        (BOUND, JobStatus::Optimal),
        (BOUND - 1.0, JobStatus::Failed),
    ] {
        let mut fixture = Fixture::start_job(JobOptions::default());
        fixture.apply(Action::RaiseBound(JOB, BOUND.into())).unwrap();
        fixture.commit_solution(objective);
        assert_eq!(fixture.get_record().status, expected_status);
    }
}

#[test]
fn an_unsolvable_root_with_a_ray_is_infeasible_or_unbounded() {
    let mut fixture = Fixture::start_job(JobOptions::default());
    fixture.apply(Action::ReportUnboundedRay(JOB)).unwrap();
    fixture.apply(Action::Quarantine(JOB, vec![fixture.get_best_leaf()])).unwrap();
    assert_eq!(fixture.get_record().status, JobStatus::InfeasibleOrUnbounded);
}

#[test]
fn audit_archive_is_kept_with_its_tree_and_applies_to_no_other() {
    let mut fixture = Fixture::start_job(JobOptions { is_audited: true, ..JobOptions::default() });
    let get_log = |fixture: &Fixture| fixture.0.get_job(JOB).unwrap().search.audit_log.clone();
    fixture.refine_best_leaf(&[Open { bound: 1.0 }], NO_CUTOFF);
    let (archive, _) = get_log(&fixture).encode_archive();
    fixture.refine_best_leaf(&[Open { bound: 2.0 }], NO_CUTOFF);
    let action = Action::ArchiveAudit { job: JOB, tree_epoch: 0, archive };
    let command = Command {
        unix_ms: 0,
        term_id: None,
        run_id: None,
        clocks: Vec::new(),
        action: action.clone(),
    };
    assert_eq!(command.list_blobs(), [archive.blob]);
    assert_eq!(fixture.apply(action.clone()), Ok(Reply::Done));
    assert_eq!(fixture.apply(action.clone()), Ok(Reply::Ignored));
    let log = get_log(&fixture);
    assert_eq!((log.refinement_count(), log.iter_refinements().count()), (2, 1));
    assert!(fixture.0.list_blobs().contains(&archive.blob));

    fixture.apply(Action::RestartTree { job: JOB, tree_epoch: 0 }).unwrap();
    assert_eq!(fixture.apply(action), Ok(Reply::Ignored));
    assert_eq!(get_log(&fixture).iter_refinements().count(), 1);
    assert!(!fixture.0.list_blobs().contains(&archive.blob));
}

/// A replica of version 4 skips the field, so it may change no state before that version ends.
#[test]
fn unreduced_proof_marks_only_a_job_of_the_latest_rules() {
    for rules in [Rules::Version4, Rules::LATEST] {
        let mut fixture = Fixture(Ledger::default());
        if rules == Rules::LATEST {
            fixture.apply(Action::AdoptRules(rules)).unwrap();
        }
        fixture.apply(make_submit("first", JobOptions::default(), None)).unwrap();
        let blob = BlobHash::hash_bytes(b"presolved");
        let preparation = Preparation::Presolved { blob, lattice: None };
        fixture.apply(Action::Prepare(JOB, preparation)).unwrap();
        let statistics = Statistics { has_unreduced_proof: true, ..Statistics::default() };
        let (worker, refinements) = (WorkerId(0), Vec::new());
        let batch = RefinementBatch { worker, sequence: 0, refinements, statistics };
        fixture.apply(Action::Refine(JOB, vec![batch])).unwrap();
        fixture.apply(Action::RestartTree { job: JOB, tree_epoch: 0 }).unwrap();
        let job = fixture.0.get_job(JOB).unwrap();
        assert_eq!(job.search.has_unreduced_proof, rules == Rules::LATEST);
        assert!(!job.record.statistics.has_unreduced_proof);
    }
}
