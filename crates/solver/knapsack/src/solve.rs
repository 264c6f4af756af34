//! The sequence of dynamic programs for one problem.

use shunter_engine::SearchContext;
use shunter_model::Problem;
use shunter_relax::CertifiedBound;

use crate::{
    core_order::solve_in_core_order,
    instance::{Instance, is_suitable},
    target::{Interruption, Target},
    weight_order::solve_in_weight_order,
};

/// With this many states, the lists and their history take at most about 1 GB.
pub const DEFAULT_STATE_LIMIT: usize = 1 << 22;
const BYTES_PER_STATE: u64 = 256;
const MIN_STATE_LIMIT: usize = 1 << 12;

/// Returns the largest state limit up to [`DEFAULT_STATE_LIMIT`] that needs at most `byte_count`.
pub fn compute_state_limit(byte_count: u64) -> usize {
    let state_count = usize::try_from(byte_count / BYTES_PER_STATE).unwrap_or(usize::MAX);
    state_count.clamp(MIN_STATE_LIMIT, DEFAULT_STATE_LIMIT)
}

/// The result of [`solve_knapsack`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum KnapsackResult {
    /// No feasible point at or below the threshold is left.
    Closed,
    /// The state limit was reached, the search was stopped, or a solution was refused. No feasible
    /// point at or below the threshold lies below this bound, and the rest is left to branching.
    Open(CertifiedBound),
}

/// Returns the bound of the linear relaxation of `problem`, which passes [`is_suitable`].
pub fn compute_relaxation_bound(problem: &Problem) -> CertifiedBound {
    Instance::from_problem(problem).map_or(CertifiedBound::INFEASIBLE, |instance| {
        instance.convert_to_bound(instance.get_profit_bound())
    })
}

/// Submits improving solutions to `context` until the last one is proven optimal.
///
/// # Panics
/// Unless `problem` passes [`is_suitable`].
pub fn solve_knapsack(
    problem: &Problem,
    context: &mut dyn SearchContext,
    state_limit: usize,
) -> KnapsackResult {
    assert!(is_suitable(problem), "the problem is not a one-row knapsack with integer data");
    let Some(instance) = Instance::from_problem(problem) else { return KnapsackResult::Closed };
    let mut target = Target::new(&instance, context);
    match solve_instance(&instance, &mut target, state_limit) {
        Ok(()) => KnapsackResult::Closed,
        Err(_) => KnapsackResult::Open(instance.convert_to_bound(target.profit_bound)),
    }
}

/// Returns `Ok` once no solution reaches `target`.
fn solve_instance(
    instance: &Instance,
    target: &mut Target,
    state_limit: usize,
) -> Result<(), Interruption> {
    if target.profit <= 0.0 {
        target.submit_flips(&[], 0.0)?;
    }
    if instance.break_index == instance.items.len() {
        return Ok(());
    }
    // Most knapsacks need only a small core, so that order gets a short attempt first.
    let mut result = solve_in_core_order(instance, target, state_limit, state_limit);
    if result == Err(Interruption::StateLimit) {
        result = solve_in_weight_order(instance, target, state_limit);
    }
    if result == Err(Interruption::StateLimit) {
        result = solve_in_core_order(instance, target, state_limit, usize::MAX);
    }
    result
}
