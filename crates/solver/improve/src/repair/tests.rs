use shunter_model::ProblemBuilder;

use super::*;
use crate::region_context::RegionContext;

const TRAIN_COUNT: usize = 200;

/// Train `i` uses the fleet at cost 10, or is hired at `11 + i`. The fleet lacks five vehicles.
fn build_fleet_problem() -> Problem {
    let (mut builder, mut fleet) = (ProblemBuilder::default(), Vec::new());
    for train in 0..TRAIN_COUNT {
        let [own, hired] =
            [10.0, 11.0 + train as f64].map(|cost| builder.add_column(cost, 0.0, 1.0, true));
        builder.add_row(1.0, 1.0, [(own, 1.0), (hired, 1.0)]);
        fleet.push((own, 1.0));
    }
    builder.add_row(f64::NEG_INFINITY, TRAIN_COUNT as f64 - 5.0, fleet);
    builder.build()
}

fn repair_plan(problem: &Problem, plan: Vec<f64>) -> Option<Solution> {
    let job = Arc::new(Job::new(1, true, |_| {}));
    job.offer_plan(problem.compute_objective(&plan), plan);
    let (repair, deadline) =
        (PlanRepair::new(problem, job.clone()), Instant::now() + Duration::from_secs(600));
    shunter_search::run_with_task_context(0, |parent| {
        let context = &mut RegionContext { parent, problem, deadline, should_cancel: None };
        while repair.run_task(context) {}
    });
    job.take_candidates().pop()
}

#[test]
fn plan_above_its_fleet_limit_with_uncovered_trains_hires_only_cheap_ones() {
    let (problem, mut plan) = (build_fleet_problem(), [1.0, 0.0].repeat(TRAIN_COUNT));
    plan[200..204].fill(0.0);
    let repaired = repair_plan(&problem, plan).unwrap();
    let objective = shunter_acceptance::accept_solution(&problem, &mut repaired.values.to_vec());
    // The first price of a vehicle is under 25, and hiring an uncovered train would add over 100.
    let loss = objective.unwrap() - 10.0 * TRAIN_COUNT as f64;
    assert!(loss < 5.0 * 25.0, "loss {loss}");
}

#[test]
fn repair_of_an_infeasible_problem_ends() {
    let problem = build_fleet_problem();
    let plan = [1.0, 0.0].repeat(TRAIN_COUNT);
    assert!(repair_plan(&Problem { column_upper: plan.clone().into(), ..problem }, plan).is_none());
}

#[test]
fn repair_of_a_start_calls_its_callback() {
    let (problem, job) = (build_fleet_problem(), Arc::new(Job::new(1, true, |_| {})));
    let (sender, outcomes) = std::sync::mpsc::channel();
    job.queue_plan(OfferedPlan {
        objective: 10.0 * TRAIN_COUNT as f64,
        values: [1.0, 0.0].repeat(TRAIN_COUNT),
        on_end: Some(Arc::new(move |is_repaired| sender.send(is_repaired).unwrap())),
    });
    let repair = PlanRepair::new(&problem, job.clone());
    let context = &mut crate::testing::TestContext::new(&problem, &job, 1);
    while job.get_incumbent().is_none() {
        assert!(outcomes.try_recv().is_err() && repair.run_task(context));
    }
    assert_eq!(outcomes.try_recv(), Ok(true));
}

#[test]
fn plan_above_its_fleet_limit_gives_a_solution_before_its_prices_rise() {
    let (problem, job) = (build_fleet_problem(), Arc::new(Job::new(1, true, |_| {})));
    job.offer_plan(10.0 * TRAIN_COUNT as f64, [1.0, 0.0].repeat(TRAIN_COUNT));
    let repair = PlanRepair::new(&problem, job.clone());
    let context = &mut crate::testing::TestContext::new(&problem, &job, 1);
    for _ in 0..2 {
        assert!(repair.run_task(context));
    }
    assert!(job.get_incumbent().is_some());
    assert_eq!(repair.stage.load().as_ref().map(|stage| stage.level), Some(0));
}

#[test]
fn newer_plan_replaces_one_whose_excess_the_chains_cannot_remove() {
    let (problem, plan) = (build_fleet_problem(), [1.0, 0.0].repeat(TRAIN_COUNT));
    let problem = Problem { column_upper: plan.clone().into(), ..problem };
    let job = Arc::new(Job::new(1, true, |_| {}));
    job.offer_plan(0.0, plan.clone());
    let repair = PlanRepair::new(&problem, job.clone());
    let context = &mut crate::testing::TestContext::new(&problem, &job, 1);
    repair.run_task(context);
    job.offer_plan(0.0, plan);
    for expected in [true, true, false] {
        repair.run_task(context);
        assert_eq!(job.has_plan(), expected);
    }
}

#[test]
fn no_context_is_called_under_the_lock_that_the_demand_takes() {
    let (problem, job) = (&build_fleet_problem(), Arc::new(Job::new(1, true, |_| {})));
    let mut plan = [1.0, 0.0].repeat(TRAIN_COUNT);
    plan[200..204].fill(0.0);
    job.offer_plan(0.0, plan);
    let repair = PlanRepair::new(problem, job.clone());
    let check_lock = |_: &dyn TaskContext| {
        assert!(!repair.runs.is_locked(), "should_stop was called under the lock of runs");
        false
    };
    let (deadline, should_cancel) =
        (Instant::now() + Duration::from_secs(600), Some(&check_lock as _));
    shunter_search::run_with_task_context(0, |parent| {
        let context = &mut RegionContext { parent, problem, deadline, should_cancel };
        while repair.run_task(context) {}
    });
    assert!(job.has_candidates());
}
