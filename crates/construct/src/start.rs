//! Turns a stale plan, such as last week's, into a solution of a large problem.

use shunter_model::Problem;
use shunter_task::{Job, TaskContext};

use crate::{
    attempt::Attempt,
    chain::ChainStructure,
    dive::DiveStart,
    repaired_dive::{RepairedDive, START_DIVE},
};

/// Repairs `values`, submits the result and offers it to the population of `job`. The values are
/// finite, with 0 for an undecided column. Returns whether that gave a solution.
pub fn repair_start(
    context: &mut dyn TaskContext,
    job: &Job,
    problem: &Problem,
    values: &[f64],
) -> bool {
    let structure = &ChainStructure::new(problem);
    let mut attempt = Attempt::new(context, job, problem, structure);
    let values = &structure.round_point(problem, values);
    if attempt.repair_point(values).is_some() {
        return true;
    }
    let start = DiveStart { relaxation: problem, values, duals: &vec![0.0; problem.row_count()] };
    RepairedDive::new(&mut attempt, problem, start, START_DIVE)
        .find_solution(&mut attempt)
        .is_some()
}
