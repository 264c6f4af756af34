//! Searches a neighbourhood by rounding its relaxation.

use std::time::Duration;

use rand::seq::IndexedRandom;
use shunter_clock::Instant;
use shunter_construct::{DiveStart, dive_and_repair};
use shunter_first_order::RoundingSchedule;
use shunter_lns::{Fusion, GuidedRelaxation, Subproblem};
use shunter_task::{Job, RootRelaxation, Solution, TaskContext};

use super::add_bias;
use crate::region_context::RegionContext;

const SCHEDULE: RoundingSchedule = RoundingSchedule {
    warm_up_epoch_count: 5,
    warm_up_pull: 0.0,
    first_level: 0.02,
    level_growth: 1.04,
    epoch_length: 30,
    phase_epoch_count: 25,
    stall_epoch_count: 75,
    epoch_limit: 400,
};
const TIME_LIMIT_PER_NONZERO: Duration = Duration::from_micros(120);
/// See [`find_dive_point`].
const BIASES: [f64; 4] = [0.003, 0.015, 0.05, 0.15];

/// Rounds the relaxation with a bias toward the start, and fuses the result into the start.
pub(crate) fn dive_near_start(
    context: &mut dyn TaskContext,
    subproblem: &Subproblem,
    relaxation: &GuidedRelaxation,
    effort: f64,
) -> Option<Vec<f64>> {
    let bias = *BIASES.choose(context.get_random())?;
    let target = find_dive_point(context, subproblem, relaxation, bias, effort)?;
    let mut fusion = Fusion::new(&subproblem.problem, subproblem.start_values.clone());
    fusion.absorb_point((0..).zip(target), context.get_random());
    Some(fusion.get_values().to_vec())
}

/// Returns a feasible point. `bias` is the cost of leaving a bound at which the start has a column, in
/// typical costs. `effort` multiplies the iterations.
pub(crate) fn find_dive_point(
    context: &mut dyn TaskContext,
    subproblem: &Subproblem,
    GuidedRelaxation { problem: relaxation, values, duals }: &GuidedRelaxation,
    bias: f64,
    effort: f64,
) -> Option<Vec<f64>> {
    let Subproblem { problem, start_values, .. } = subproblem;
    let relaxation = &add_bias(relaxation, start_values, bias * subproblem.compute_typical_cost());
    let epoch_length = (effort * SCHEDULE.epoch_length as f64) as usize;
    let schedule = RoundingSchedule { epoch_length, ..SCHEDULE };
    let job = Job::new(1, true, |_| {});
    job.set_relaxation(
        RootRelaxation {
            problem: relaxation.clone(),
            values: values.clone(),
            duals: duals.clone(),
            round_count: 0,
            bound: f64::NEG_INFINITY,
            objective_limit: f64::NEG_INFINITY,
        }
        .into(),
    );
    let deadline =
        Instant::now() + TIME_LIMIT_PER_NONZERO.mul_f64(effort * relaxation.nonzero_count() as f64);
    dive_and_repair(
        &mut RegionContext { parent: context, problem, deadline, should_cancel: None },
        &job,
        problem,
        DiveStart { relaxation, values, duals },
        schedule,
    );
    context.reserve_threads(1);
    // If the deadline came before their exact solve, the continuous columns have single precision.
    let is_exact = |solution: &Solution| {
        (Instant::now() < deadline && !context.should_stop())
            || shunter_acceptance::find_violations(problem, &solution.values).is_empty()
    };
    job.take_candidates().pop().filter(is_exact).map(|solution| solution.values.to_vec())
}
