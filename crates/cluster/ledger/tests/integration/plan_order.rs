//! The published plan and the status of a job with three levels.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_ledger::*;
use shunter_tree::Subtree;

use crate::levels::{Fixture, JOB, create_preparation};

type Plan = [f64; 3];

fn hash_values(values: &[f64]) -> BlobHash {
    BlobHash::hash_bytes(format!("{values:?}").as_bytes())
}

fn create_solution(plan: Plan, objective: f64) -> Incumbent {
    let (base_blob, level_objectives) = (Some(hash_values(&plan)), plan.to_vec());
    Incumbent { objective, base_blob, level_objectives, ..Incumbent::default() }
}

fn create_job(request_id: &str, options: JobOptions) -> NewJob {
    let (request_id, (name, metadata)) = (request_id.into(), Default::default());
    let spec =
        JobSpec { settings: None, request_id, name, model: hash_values(&[]), options, metadata };
    NewJob { level_bounds: vec![f64::NEG_INFINITY; 3], ..NewJob::from_spec(spec) }
}

/// Returns a start as the leader checks it against the level with `index` and `model`.
fn create_start(plan: Plan, index: usize, model: BlobHash) -> CheckedStart {
    let mut start = CheckedStart::create_pending(hash_values(&plan), String::new());
    start.start.outcome = StartOutcome::Accepted;
    (start.solution, start.level_model) = (Some(create_solution(plan, plan[index])), Some(model));
    start
}

impl Fixture {
    fn start_with_plan(plan: Plan, options: JobOptions) -> Self {
        let mut fixture = Self(Ledger::default());
        fixture.apply_action(Action::AdoptRules(Rules::LATEST));
        fixture.apply_action(Operation::Submit(create_job("first", options)));
        fixture.apply_action(create_preparation());
        fixture.commit_plan(plan);
        fixture
    }

    fn get_plan(&self) -> Plan {
        self.get_record().get_best_solution().unwrap().level_objectives[..].try_into().unwrap()
    }

    /// A guide has the sum of the levels as its objective.
    fn commit_plan(&mut self, plan: Plan) {
        let levels = &self.get_record().levels;
        let objective = levels.guide.map_or(plan[levels.current_index], |_| plan.iter().sum());
        self.apply_action(Action::CommitSolution(JOB, create_solution(plan, objective)));
    }

    fn submit_start(&mut self, start: CheckedStart) {
        self.apply_action(Operation::Resubmit { job: JOB, start });
    }

    fn submit_plan(&mut self, plan: Plan) {
        self.submit_start(create_start(plan, 0, hash_values(&[])));
    }

    /// Returns the switch to the first level that has not begun.
    fn prepare_next_level(&self, tolerance: f64) -> Option<Action> {
        let (record, plan) = (self.get_record(), self.get_plan());
        let objectives = Vec::from_iter(self.list_objectives().into_iter().flatten());
        let (index, previous_objective) = (objectives.len(), objectives.last().copied());
        let setup = LevelSetup {
            model: hash_values(&objectives),
            previous_objective,
            solution: Some(create_solution(plan, *plan.get(index)?)),
            unrepaired_starts: Vec::new(),
            previous_limit: previous_objective.map(|objective| objective + tolerance),
            candidate_key: Some(record.get_candidate_key()),
        };
        Some(Action::SwitchLevel(JOB, LevelSwitch { index, setup: Some(setup) }))
    }

    fn begin_next_level(&mut self, tolerance: f64) {
        assert_eq!(self.apply_action(self.prepare_next_level(tolerance).unwrap()), Reply::Done);
        self.apply_action(create_preparation());
    }

    fn begin_level_guide(&mut self) {
        let (previous_objective, solution, unrepaired_starts, previous_limit) = Default::default();
        let setup = Some(LevelSetup {
            model: hash_values(&[0.5]),
            previous_objective,
            solution,
            unrepaired_starts,
            previous_limit,
            candidate_key: None,
        });
        let index = self.get_record().levels.current_index;
        self.apply_action(Action::SwitchLevel(JOB, LevelSwitch { index, setup }));
    }

    fn close_tree(&mut self) {
        let job = self.get_job();
        self.refine_leaf(job.get_root_id().unwrap(), Subtree::closed(0), job.get_cutoff().value);
    }

    fn resume_with_gap(&mut self, gap: f64) {
        let change = JobChange { gap: Some(gap), ..JobChange::default() };
        self.apply_action(Operation::create_change(JOB, ChangeKind::Resume, change));
    }
}

#[test]
fn published_plan_is_the_best_of_all_offers_in_any_order_of_commands() {
    for seed in 0..300 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (mut best, mut late_actions) = ([50.0; 3], Vec::new());
        let mut fixture = Fixture::start_with_plan(best, JobOptions::default());
        for _ in 0..60 {
            let plan =
                best.map(|value| value + [-1.0, 0.0, 0.0, 0.0, 1.0][random.random_range(0..5)]);
            let (levels, index) = (fixture.get_record().list_levels(), random.random_range(0..3));
            let is_feasible = |index: usize| {
                levels[index].model.is_some()
                    && (0..index).all(|earlier| Some(plan[earlier]) <= levels[earlier].limit)
            };
            let mut offer = None;
            match random.random_range(0..7) {
                0 if is_feasible(fixture.get_record().levels.current_index) => {
                    fixture.commit_plan(plan);
                    offer = Some(plan);
                }
                1 if is_feasible(index) => {
                    let start = create_start(plan, index, levels[index].model.unwrap());
                    late_actions.push((Operation::Resubmit { job: JOB, start }.into(), Some(plan)));
                }
                2 => late_actions
                    .extend(fixture.prepare_next_level(0.0).map(|action| (action, None))),
                3 | 4 if !late_actions.is_empty() => {
                    let action;
                    (action, offer) =
                        late_actions.swap_remove(random.random_range(0..late_actions.len()));
                    fixture.apply_action(action);
                }
                5 => {
                    _ = fixture
                        .apply_action(Action::SwitchLevel(JOB, LevelSwitch { index, setup: None }))
                }
                6 => fixture.begin_level_guide(),
                _ => {}
            }
            best = offer.filter(|&plan| plan < best).unwrap_or(best);
            assert_eq!(fixture.get_plan(), best, "seed {seed}");
            let mut objectives = fixture.list_objectives().into_iter().flatten().zip(best);
            assert!(objectives.all(|(objective, value)| objective == value), "seed {seed}");
        }
    }
}

#[test]
fn tolerance_is_added_only_to_the_incumbent_of_its_level() {
    let mut fixture = Fixture::start_with_plan([5.0, 90.0, 9.0], JobOptions::default());
    fixture.begin_next_level(1.0);
    for (plan, expected) in
        [([6.0, 80.0, 9.0], 80.0), ([7.0, 1.0, 1.0], 80.0), ([5.0, 85.0, 0.0], 80.0)]
    {
        fixture.submit_plan(plan);
        assert_eq!(fixture.list_objectives(), [Some(5.0), Some(expected), None]);
    }
    fixture.return_to_level(0);
    assert_eq!(fixture.get_plan(), [6.0, 80.0, 9.0]);
}

#[test]
fn rounding_error_justifies_a_cutoff_but_replaces_no_plan() {
    let (plan, objective) = ([5.0, 90.0, 9.0], 5.0 - 1e-12);
    let mut fixture = Fixture::start_with_plan(plan, JobOptions::default());
    fixture.begin_next_level(0.0);
    fixture.return_to_level(0);
    fixture.commit_plan([objective, 900.0, 9.0]);
    assert_eq!(fixture.list_objectives(), [Some(objective), Some(90.0), None]);
    assert_eq!(fixture.get_plan(), plan);
}

#[test]
fn suspended_level_keeps_the_starts_that_it_has_not_tried() {
    let mut fixture = Fixture::start_with_plan([5.0; 3], JobOptions::default());
    let blob = hash_values(&[1.0]);
    fixture.begin_next_level(0.0);
    fixture.submit_start(CheckedStart::create_pending(blob, String::new()));
    for index in [0, 1] {
        fixture.return_to_level(index);
        assert_eq!(fixture.get_record().iter_pending_starts().next(), Some(blob));
        let (outcome, message) = (StartOutcome::Repaired, String::new());
        fixture.apply_action(Action::ReportStart { job: JOB, blob, outcome, message });
        assert_eq!(fixture.get_record().iter_pending_starts().next(), None);
    }
}

#[test]
fn replacement_is_ignored_after_a_plan_with_the_same_objective() {
    let mut fixture = Fixture::start_with_plan([5.0, 90.0, 9.0], JobOptions::default());
    let create_replacement = |record: &JobRecord| NewJob {
        replaced_job: Some(JOB),
        replaced_objective: record.get_best_objective(),
        replaced_plan_key: record.get_plan_key(),
        ..create_job("second", JobOptions::default())
    };
    let outdated = create_replacement(fixture.get_record());
    fixture.submit_plan([5.0, 80.0, 9.0]);
    assert_eq!(fixture.apply_action(Operation::Submit(outdated)), Reply::Ignored);
    let current = create_replacement(fixture.get_record());
    assert_eq!(fixture.apply_action(Operation::Submit(current)), Reply::Submitted(JobId(2)));
}

#[test]
fn cutoff_waits_for_the_proof_of_each_earlier_level_also_across_a_stop() {
    let options = JobOptions { objective_limit: Some(1.0), gap: 0.1, ..JobOptions::default() };
    let mut fixture = Fixture::start_with_plan([5.0; 3], options);
    fixture.begin_next_level(0.0);
    fixture.close_tree();
    fixture.begin_next_level(0.0);
    fixture.close_tree();
    assert_eq!(fixture.get_record().status, JobStatus::Running);
    fixture.apply_action(Operation::Cancel(JOB));
    fixture.resume_with_gap(0.1);
    assert_eq!(fixture.get_record().levels.current_index, 0);
    fixture.close_tree();
    fixture.return_to_level(2);
    assert_eq!(fixture.get_record().status, JobStatus::Cutoff);
}

#[test]
fn empty_level_fails_the_job_and_keeps_its_plan() {
    let options = JobOptions { objective_limit: Some(1.0), ..JobOptions::default() };
    let mut fixture = Fixture::start_with_plan([5.0; 3], options);
    fixture.begin_next_level(0.0);
    fixture.begin_next_level(0.0);
    fixture.refine_leaf(
        fixture.get_job().get_root_id().unwrap(),
        Subtree::closed(0),
        f64::INFINITY,
    );
    assert_eq!((fixture.get_record().status, fixture.get_plan()), (JobStatus::Failed, [5.0; 3]));
}

#[test]
fn lower_gap_repeats_only_the_last_level_and_keeps_its_bound() {
    let options = JobOptions { gap: 0.5, ..JobOptions::default() };
    let mut fixture = Fixture::start_with_plan([5.0, 5.0, 100.0], options);
    for _ in 0..2 {
        fixture.close_tree();
        fixture.begin_next_level(0.0);
    }
    let root_id = fixture.get_job().get_root_id();
    fixture.close_tree();
    let (status, result) =
        (fixture.get_record().status, fixture.get_record().get_last_level_result());
    assert_eq!(status, JobStatus::GapLimit);
    fixture.resume_with_gap(0.5);
    assert_eq!(fixture.get_record().status, JobStatus::GapLimit);
    fixture.resume_with_gap(0.0);
    let record = fixture.get_record();
    assert_eq!((record.status, record.open_node_count), (JobStatus::Running, 1));
    assert_eq!(record.get_last_level_result(), result);
    assert_ne!(fixture.get_job().get_root_id(), root_id);
    fixture.close_tree();
    assert_eq!(fixture.get_record().status, JobStatus::Optimal);
}

#[test]
fn lower_gap_returns_to_the_model_that_assumes_no_cutoff() {
    let options = JobOptions { gap: 0.5, ..JobOptions::default() };
    let mut fixture = Fixture::start_with_plan([5.0, 5.0, 100.0], options);
    for _ in 0..2 {
        fixture.close_tree();
        fixture.begin_next_level(0.0);
    }
    let presolved_blob = fixture.get_record().presolved_blob.unwrap();
    let origin = ModelOrigin::Presolve { presolved_blob, cutoff: 60.0 };
    let replacement = ModelReplacement { blob: hash_values(&[60.0]), lattice: None, origin };
    assert_eq!(fixture.apply_action(Action::ReplaceModel(JOB, replacement)), Reply::Done);
    fixture.apply_action(Action::RaiseBound(JOB, f64::INFINITY.into()));
    assert_eq!(fixture.get_record().status, JobStatus::GapLimit);
    assert!(fixture.0.list_blobs().contains(&presolved_blob));
    fixture.resume_with_gap(0.0);
    let record = fixture.get_record();
    assert_eq!((record.status, record.bound), (JobStatus::Running, 60.0));
    assert_eq!(record.presolved_blob, Some(presolved_blob));
}

#[test]
fn only_completion_of_an_inexact_plan_improves_an_earlier_level() {
    let plan = [4.0, 2.0, 2.0];
    for (completed, expected_plan, expected_objectives) in [
        ([5.0, 7.0, 7.0], plan, [Some(5.0), Some(2.0), None]),
        ([4.5, 7.0, 7.0], [4.5, 7.0, 7.0], [Some(4.5), None, None]),
    ] {
        let mut fixture = Fixture::start_with_plan([5.0, 9.0, 9.0], JobOptions::default());
        fixture.begin_next_level(0.0);
        let solution = create_solution(plan, plan[1]);
        assert_eq!(fixture.get_job().list_improved_levels(&solution), [(0, hash_values(&[]))]);
        let completions = vec![(0, create_solution(completed, completed[0]))];
        fixture.apply_action(Action::CommitSolutionWithCompletions(JOB, solution, completions));
        assert_eq!(fixture.get_plan(), expected_plan);
        assert_eq!(fixture.list_objectives(), expected_objectives);
    }
}

#[test]
fn plan_with_level_objectives_needs_cluster_version_5() {
    let action = Action::CommitSolution(JOB, create_solution([5.0; 3], 5.0));
    let expected = LedgerError::ClusterVersionTooLow { required: 5, current: 4 };
    assert_eq!(Ledger::default().check_cluster_version(&action), Err(expected));
}

#[test]
fn solution_that_refutes_a_guide_becomes_the_plan() {
    for is_leaf_refuted in [true, false] {
        let mut fixture = Fixture::start_with_plan([9.0, 9.0, 9.0], JobOptions::default());
        fixture.begin_level_guide();
        fixture.apply_action(create_preparation());
        let (root_id, plan) = (fixture.get_job().get_root_id().unwrap(), [5.0, 1.0, 1.0]);
        fixture.refine_leaf(root_id, Subtree::open(20.0), f64::INFINITY);
        if is_leaf_refuted {
            let (solution, message) = (Some(create_solution(plan, 7.0)), String::new());
            fixture.apply_action(Action::RefuteLeaf { job: JOB, solution, message });
        } else {
            fixture.commit_plan(plan);
        }
        assert_eq!((fixture.get_record().status, fixture.get_plan()), (JobStatus::Failed, plan));
        assert_eq!(fixture.get_record().get_retirement().is_some(), is_leaf_refuted);
    }
}

#[test]
fn plan_of_an_earlier_level_gets_no_tolerance_at_the_cutoff() {
    let options = JobOptions { objective_limit: Some(64.9999999), ..JobOptions::default() };
    let mut fixture = Fixture::start_with_plan([1.0, 1.0, 80.0], options);
    fixture.begin_next_level(0.0);
    fixture.apply_action(fixture.prepare_next_level(0.0).unwrap());
    fixture.submit_plan([1.0, 1.0, 65.0]);
    assert_eq!(fixture.list_objectives(), [Some(1.0), Some(1.0), None]);
    fixture.submit_plan([1.0, 1.0, 64.0]);
    assert_eq!(fixture.list_objectives(), [Some(1.0), Some(1.0), Some(64.0)]);
}
