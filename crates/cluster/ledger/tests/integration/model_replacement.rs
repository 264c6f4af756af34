//! What a job keeps, and what it refuses, when its searched model is replaced.

use shunter_assignment::TaskKind;
use shunter_ledger::*;
use shunter_tree::{ObjectiveLattice, SubtreeNode::Open};

use crate::promises::{CLOSED, Fixture, JOB, NO_CUTOFF, SPLIT, make_submit};

const INTEGERS: Option<ObjectiveLattice> = Some(ObjectiveLattice { step: 1.0, offset: 0.0 });

fn hash_text(text: &str) -> BlobHash {
    BlobHash::hash_bytes(text.as_bytes())
}

fn create_reformulation(model: &str) -> Action {
    let origin = ModelOrigin::Reformulation { model: hash_text(model) };
    let blob = hash_text("reformulated");
    Action::ReplaceModel(JOB, ModelReplacement { blob, lattice: INTEGERS, origin })
}

fn create_presolve(presolved: &str, cutoff: f64) -> Action {
    let origin = ModelOrigin::Presolve { presolved_blob: hash_text(presolved), cutoff };
    let blob = hash_text("smaller");
    Action::ReplaceModel(JOB, ModelReplacement { blob, lattice: INTEGERS, origin })
}

fn create_preparation(lattice: Option<ObjectiveLattice>) -> Action {
    Action::Prepare(JOB, Preparation::Presolved { blob: hash_text("presolved"), lattice })
}

fn submit_job(options: JobOptions) -> Fixture {
    let mut fixture = Fixture(Ledger::default());
    fixture.apply(Action::AdoptRules(Rules::LATEST)).unwrap();
    fixture.apply(make_submit("first", options, None)).unwrap();
    fixture
}

fn start_job(options: JobOptions) -> Fixture {
    let mut fixture = submit_job(options);
    fixture.apply(create_preparation(INTEGERS)).unwrap();
    fixture
}

fn create_gap_change(gap: f64) -> Action {
    let change = JobChange { gap: Some(gap), ..JobChange::default() };
    Operation::create_change(JOB, ChangeKind::Update, change).into()
}

#[test]
fn reformulation_keeps_the_results_and_refuses_all_that_names_the_old_columns() {
    let mut fixture = start_job(JobOptions { gap: 0.1, is_audited: true, ..JobOptions::default() });
    let part = RootPart { version: 1, blob: hash_text("root"), bound: 0.0 };
    let commit_root = Action::CommitRoot(JOB, TaskKind::Relax, part);
    let raise_bound = |bound| {
        Action::RaiseBound(JOB, ConfirmedBound { bound, certificate: Some(hash_text("duals")) })
    };
    fixture.commit_solution(100.0);
    fixture.refine_best_leaf(&[SPLIT, Open { bound: 30.0 }, CLOSED], 91.0);
    fixture.apply(commit_root.clone()).unwrap();
    fixture.apply(raise_bound(40.0)).unwrap();
    let (old_leaf, old_run) = (fixture.get_best_leaf(), fixture.get_record().get_run_id());

    assert_eq!(fixture.apply(create_reformulation("another model")), Ok(Reply::Ignored));
    assert_eq!(fixture.apply(create_reformulation("model")), Ok(Reply::Done));
    assert_eq!(fixture.apply(create_reformulation("model")), Ok(Reply::Ignored));
    let mut apply_in_old_run = |action| {
        let (run_id, clocks) = (Some(old_run), Vec::new());
        fixture.0.apply(Command { unix_ms: 0, term_id: None, run_id, clocks, action })
    };
    assert_eq!(apply_in_old_run(commit_root), Ok(Reply::Ignored));
    assert_eq!(apply_in_old_run(raise_bound(50.0)), Ok(Reply::Ignored));
    let solution = Incumbent { objective: 99.0, ..Incumbent::default() };
    assert_eq!(apply_in_old_run(Action::CommitSolution(JOB, solution)), Ok(Reply::Done));
    assert_eq!(
        fixture.send_batch((1, 0), old_leaf, &[CLOSED], NO_CUTOFF),
        RefinementOutcome::Applied { superseded: vec![old_leaf], rejected: vec![] }
    );

    let Job { record, search, .. } = fixture.0.get_job(JOB).unwrap();
    let tree = search.tree.as_ref().unwrap();
    assert_eq!(Vec::from_iter(tree.iter_leaves()), [(tree.root_id(), 40.0)]);
    assert_eq!((record.bound, record.epoch), (40.0, old_run.epoch + 1));
    assert_eq!(search.audit_log.refinement_count(), 1);
    assert_eq!(fixture.0.list_blobs(), [hash_text("model"), hash_text("reformulated")].into());
    let refusal = LedgerError::GapAlreadyPruned { job: JOB, gap: 0.0 };
    assert_eq!(fixture.apply(create_gap_change(0.0)), Err(refusal));
}

#[test]
fn reformulation_takes_the_place_of_a_late_presolve() {
    for is_counting in [false, true] {
        let mut fixture = submit_job(JobOptions { is_counting, ..JobOptions::default() });
        assert_eq!(fixture.apply(create_reformulation("model")), Ok(Reply::Done));
        assert_eq!(fixture.apply(create_preparation(None)), Ok(Reply::Ignored));
        assert_eq!(fixture.get_record().presolved_blob, Some(hash_text("reformulated")));
        assert_eq!(fixture.get_record().open_node_count, 1);
    }
}

#[test]
fn count_and_job_of_earlier_rules_keep_their_models() {
    let counting = start_job(JobOptions { is_counting: true, ..JobOptions::default() });
    let earlier = Fixture::start_job(JobOptions::default());
    assert!(earlier.0.check_cluster_version(&create_reformulation("model")).is_err());
    for mut fixture in [counting, earlier] {
        for action in [create_reformulation("model"), create_presolve("presolved", NO_CUTOFF)] {
            assert_eq!(fixture.apply(action), Ok(Reply::Ignored));
        }
    }
}

#[test]
fn upgraded_job_is_reformulated_only_if_its_search_has_not_begun() {
    for (is_presolved, expected) in [(true, Reply::Ignored), (false, Reply::Done)] {
        let mut fixture = Fixture(Ledger::default());
        fixture.apply(make_submit("first", JobOptions::default(), None)).unwrap();
        is_presolved.then(|| fixture.apply(create_preparation(INTEGERS)).unwrap());
        fixture.apply(Action::AdoptRules(Rules::LATEST)).unwrap();
        fixture.apply(Action::UpgradeJob(JOB, JobUpgrade::Keep)).unwrap();
        fixture.apply(create_preparation(INTEGERS)).unwrap();
        assert_eq!(fixture.apply(create_reformulation("model")), Ok(expected));
    }
}

#[test]
fn further_presolve_needs_a_justified_cutoff_which_then_limits_the_bound() {
    let mut fixture = start_job(JobOptions { gap: 0.1, ..JobOptions::default() });
    assert_eq!(fixture.apply(create_presolve("presolved", 91.0)), Ok(Reply::Ignored));
    fixture.commit_solution(100.0);
    assert_eq!(fixture.apply(create_presolve("presolved", 89.0)), Ok(Reply::Ignored));
    assert_eq!(fixture.apply(create_presolve("outdated", 91.0)), Ok(Reply::Ignored));
    assert_eq!(fixture.apply(create_presolve("presolved", 91.0)), Ok(Reply::Done));
    let restriction = fixture.get_record().replaced_model.unwrap().restriction.unwrap();
    assert_eq!(restriction.cutoff, 91.0);
    assert!(fixture.apply(create_gap_change(0.0)).is_err());

    // The smaller model has no point at all, which says nothing about the objectives from 91 on.
    fixture.apply(Action::RaiseBound(JOB, f64::INFINITY.into())).unwrap();
    let record = fixture.get_record();
    assert_eq!((record.status, record.bound), (JobStatus::GapLimit, 91.0));
}

/// Without a lattice, a proof stops 1e-9 of the objective short of it, which here is many steps.
#[test]
fn finer_lattice_does_not_keep_a_closed_tree_from_being_optimal() {
    let mut fixture = submit_job(JobOptions::default());
    fixture.apply(create_preparation(None)).unwrap();
    fixture.commit_solution(1e12);
    let get_cutoff = |fixture: &Fixture| fixture.0.get_job(JOB).unwrap().get_cutoff().value;
    fixture.refine_best_leaf(&[SPLIT, Open { bound: 0.0 }, CLOSED], get_cutoff(&fixture));
    assert_eq!(fixture.apply(create_reformulation("model")), Ok(Reply::Done));
    fixture.refine_best_leaf(&[CLOSED], get_cutoff(&fixture));
    assert_eq!(fixture.get_record().status, JobStatus::Optimal);
}
