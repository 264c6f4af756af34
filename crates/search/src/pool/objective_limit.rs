//! Finds a solution whose objective equals the job's objective limit up to rounding error.
//!
//! The rounding of continuous values can put a reported objective below the exact one. With that objective
//! as the limit, a certified bound would prune the solution (`journal/cutoff_at_reported_optimum_has_no_solution.md`).

use shunter_model::Problem;
use shunter_tree::get_optimality_tolerance;

use super::{PoolConfig, Shared, State};
use crate::{
    atomic_float::AtomicFloat,
    objective_rounding::{has_continuous_cost, move_to_limit},
    polish::{estimate_violation_value, get_negligible_gain},
    strict::StrictRule,
    undercut::{iterate_numbers, iterate_rounded_numbers},
};

/// With numbers such as 33.333333, a solution can need the feasibility tolerance, and gain from it. The
/// margin is then this multiple of the optimality tolerance.
const ROUNDED_MARGIN_FACTOR: f64 = 1e4;

/// The objectives above the limit that a pool searches until it has an incumbent.
pub(super) struct LimitMargin {
    limit: f64,
    /// Only falls, under the lock of the state.
    threshold: AtomicFloat,
}

impl LimitMargin {
    /// Returns `None` unless the objective of a job with a limit depends on continuous values.
    pub fn from_config(config: &PoolConfig) -> Option<Self> {
        let (problem, limit) = (&config.original, config.cutoff_rule.objective_limit?);
        let is_needed = config.settings.sub_mip_depth == 0
            && config.cutoff_rule.lattice.is_none()
            && !config.cutoff_rule.is_counting
            && has_continuous_cost(problem);
        is_needed.then(|| {
            let has_rounded_numbers = iterate_rounded_numbers(problem).next().is_some()
                || may_gain_from_rounding_error(problem, limit)
                || StrictRule::from_problem(problem)
                    .is_some_and(|rule| rule.tolerances.relative > 0.0);
            let factor = if has_rounded_numbers { ROUNDED_MARGIN_FACTOR } else { 1.0 };
            Self {
                limit,
                threshold: AtomicFloat::new(limit + factor * get_optimality_tolerance(limit)),
            }
        })
    }
}

/// Returns whether the rounding error of the largest number, such as a time of 1.7e9, can change an objective
/// near `limit` by more than a negligible gain.
fn may_gain_from_rounding_error(problem: &Problem, limit: f64) -> bool {
    let magnitudes = iterate_numbers(problem).filter(|value| value.is_finite()).map(f64::abs);
    f64::EPSILON * magnitudes.fold(0.0, f64::max) * estimate_violation_value(problem)
        > get_negligible_gain(limit)
}

impl Shared {
    /// Returns the bound above which an engine prunes.
    pub(super) fn compute_engine_threshold(&self, state: &State) -> f64 {
        let threshold = state.cutoff_rule.get_engine_threshold(state.frontier.get_cutoff());
        let margin = self.limit_margin.as_ref().filter(|_| state.incumbent_objective.is_none());
        margin.map_or(threshold, |margin| margin.threshold.load().max(threshold))
    }

    /// Lowers the `bound` of an open node, so that the frontier and the ledger keep what an engine keeps,
    /// and accept its rounded solutions.
    pub fn cover_margins(&self, bound: f64) -> f64 {
        // `given_objective` may include 1e-6 times a penalty, which a job without a limit does not keep.
        let is_kept = bound <= self.signals.threshold.load();
        let has_cancellation = self.rounding_margin > get_optimality_tolerance(bound);
        let bound = if is_kept && has_cancellation { bound - self.rounding_margin } else { bound };
        match &self.limit_margin {
            Some(margin) if is_kept => bound.min(margin.limit),
            _ => self.margin_rule.cover_lattice_margin(bound),
        }
    }

    /// Returns the solution, or one within the limit that has its integer columns. `given_objective` is its
    /// objective before the removal of its violations.
    pub(super) fn move_toward_limit(
        &self,
        given_objective: f64,
        objective: f64,
        values: Vec<f64>,
    ) -> (f64, Vec<f64>) {
        let is_admitted = |(objective, values): &(f64, Vec<f64>)| {
            let is_admitted = self.lock_state().cutoff_rule.admits_objective(*objective);
            is_admitted && self.is_within_limit(values)
        };
        let solution = (objective, values);
        let is_in_margin = |_: &&LimitMargin| {
            given_objective.min(objective) <= self.signals.threshold.load()
                && !is_admitted(&solution)
        };
        let Some(margin) = self.limit_margin.as_ref().filter(is_in_margin) else {
            return solution;
        };
        let (rule, stop) = (self.get_applied_rule(), &self.signals.is_finished);
        // `given_objective` may include 1e-6 times a penalty, which a job without a limit does not keep.
        let is_kept = |least_objective| {
            !self.leaf_budget.requires_least_violation(objective, least_objective)
        };
        move_to_limit(&self.original, rule, &solution.1, margin.limit, is_kept, stop)
            .filter(is_admitted)
            .unwrap_or_else(|| {
                // This prunes the solution and all that tie with it.
                let threshold = margin.limit.midpoint(objective);
                self.update_state(|_| {
                    margin.threshold.store(margin.threshold.load().min(threshold))
                });
                solution
            })
    }
}
