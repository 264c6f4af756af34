//! Searches a neighbourhood by rounding its relaxation.

use rand::seq::IndexedRandom;
use shunter_construct::{DiveStart, run_dive};
use shunter_first_order::RoundingSchedule;
use shunter_lns::{Fusion, GuidedRelaxation, Subproblem};
use shunter_task::TaskContext;

use super::add_bias;

const SCHEDULE: RoundingSchedule = RoundingSchedule {
    warm_up_epoch_count: 5,
    warm_up_pull: 0.0,
    first_level: 0.02,
    level_growth: 1.04,
    epoch_length: 30,
    epoch_limit: 400,
};
/// The cost of leaving a bound at which the point has a column, in typical costs.
const BIASES: [f64; 3] = [0.03, 0.1, 0.3];

/// Rounds the relaxation with a bias toward the start, and fuses the result into the start.
pub(crate) fn dive_near_start(
    context: &mut dyn TaskContext,
    subproblem: &Subproblem,
    GuidedRelaxation { problem: relaxation, values, duals }: GuidedRelaxation,
) -> Option<Vec<f64>> {
    let Subproblem { problem, start_values, .. } = subproblem;
    let bias = BIASES.choose(context.get_random())? * subproblem.compute_typical_cost();
    let start = DiveStart {
        relaxation: &add_bias(&relaxation, start_values, bias),
        values: &values,
        duals: &duals,
    };
    let target = run_dive(context, problem, start, SCHEDULE, 1)?;
    let mut fusion = Fusion::new(problem, start_values.clone());
    fusion.absorb_point((0..).zip(target), context.get_random());
    Some(fusion.get_values().to_vec())
}
