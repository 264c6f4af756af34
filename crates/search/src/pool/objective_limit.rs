//! Finds a solution whose objective equals the job's objective limit up to rounding error.
//!
//! The rounding of continuous values can put a reported objective below the exact one. With that objective
//! as the limit, a certified bound would prune the solution (`journal/cutoff_at_reported_optimum_has_no_solution.md`).

use std::sync::atomic::Ordering::Relaxed;

use shunter_relax::ExactResult;
use shunter_tree::get_optimality_tolerance;

use super::{PoolConfig, Shared, State};
use crate::{
    atomic_float::AtomicFloat,
    least_violation::Tolerances,
    nearest_point::find_nearest_point,
    polish::{add_objective_row, fix_integer_columns},
    undercut::iterate_rounded_numbers,
};

/// A solution may use this multiple of each row's rounding error to meet the limit. One that counts as
/// exactly feasible uses up to 2.
const ERROR_FACTOR: f64 = 4.0;
/// With numbers such as 33.333333, a solution can need the feasibility tolerance, and gain from it. The
/// margin is then this multiple of the optimality tolerance.
const ROUNDED_MARGIN_FACTOR: f64 = 1e4;
/// The rational solve of a larger model would mostly reach its work limit.
const MAX_EXACT_NONZERO_COUNT: usize = 5_000;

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
        let mut costs = problem.objective.iter().zip(&*problem.is_integer);
        let is_needed = config.settings.sub_mip_depth == 0
            && config.cutoff_rule.lattice.is_none()
            && !config.cutoff_rule.is_counting
            && costs.any(|(&cost, &is_integer)| cost != 0.0 && !is_integer);
        is_needed.then(|| {
            let has_rounded_numbers = iterate_rounded_numbers(problem).next().is_some();
            let factor = if has_rounded_numbers { ROUNDED_MARGIN_FACTOR } else { 1.0 };
            Self {
                limit,
                threshold: AtomicFloat::new(limit + factor * get_optimality_tolerance(limit)),
            }
        })
    }
}

impl Shared {
    /// Returns the bound above which an engine prunes.
    pub(super) fn compute_engine_threshold(&self, state: &State) -> f64 {
        let threshold = state.cutoff_rule.get_engine_threshold(state.frontier.get_cutoff());
        let margin = self.limit_margin.as_ref().filter(|_| state.incumbent_objective.is_none());
        margin.map_or(threshold, |margin| margin.threshold.load().max(threshold))
    }

    /// Lowers the `bound` of an open node, so that the frontier and the ledger keep what an engine keeps.
    pub fn cover_margins(&self, bound: f64) -> f64 {
        match &self.limit_margin {
            Some(margin) if bound <= self.signals.threshold.load() => bound.min(margin.limit),
            _ => self.margin_rule.cover_lattice_margin(bound),
        }
    }

    /// Returns the solution, rounded to within the limit if only rounding error keeps it above.
    pub(super) fn round_toward_limit(&self, objective: f64, values: Vec<f64>) -> (f64, Vec<f64>) {
        let is_in_margin = |_: &&LimitMargin| {
            objective <= self.signals.threshold.load()
                && !self.lock_state().cutoff_rule.admits_objective(objective)
        };
        let Some(margin) = self.limit_margin.as_ref().filter(is_in_margin) else {
            return (objective, values);
        };
        let completed = self.complete_with_least_violation(&values);
        let (objective, values) =
            completed.filter(|other| other.0 < objective).unwrap_or((objective, values));
        if self.lock_state().cutoff_rule.admits_objective(objective) {
            return (objective, values);
        }
        let terms = self.original.objective.iter().zip(&values).map(|(cost, value)| cost * value);
        let error = ERROR_FACTOR * f64::EPSILON * terms.map(f64::abs).sum::<f64>();
        // Nearly parallel rows would turn their rounding error into a larger gain.
        self.is_within_limit(&values)
            .then(|| add_objective_row(&self.original, f64::NEG_INFINITY, margin.limit - error))
            .and_then(|problem| {
                find_nearest_point(&problem, &values, ERROR_FACTOR, &self.signals.is_finished)
            })
            .and_then(|mut values| Some((self.original.verify_solution(&mut values).ok()?, values)))
            .filter(|rounded| self.lock_state().cutoff_rule.admits_objective(rounded.0))
            .unwrap_or_else(|| {
                // This prunes the solution and all that tie with it.
                let threshold = margin.limit.midpoint(objective);
                self.update_state(|_| {
                    margin.threshold.store(margin.threshold.load().min(threshold))
                });
                (objective, values)
            })
    }

    /// Returns the best completion with the least violation, if `values` of a small model has one. Such
    /// integer values have many completions, whose objectives differ.
    pub fn complete_with_least_violation(&self, values: &[f64]) -> Option<(f64, Vec<f64>)> {
        let problem = &self.original;
        if problem.nonzero_count() > MAX_EXACT_NONZERO_COUNT
            || problem.compute_largest_violation(values) == 0.0
        {
            return None;
        }
        // An undecided rule may turn out not to apply.
        let rule = self.get_strict_rule().filter(|rule| rule.get_decision() == Some(true));
        let tolerances = match rule {
            Some(rule) => rule.tolerances.restrict_to_point(problem, values),
            None => Tolerances::from_problem(problem),
        };
        let should_stop = || self.signals.is_finished.load(Relaxed);
        match tolerances.solve_exactly(&fix_integer_columns(problem, values), &should_stop) {
            ExactResult::Optimal(mut values) => {
                Some((problem.verify_solution(&mut values).ok()?, values))
            }
            _ => None,
        }
    }
}
