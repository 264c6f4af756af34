//! Decides a large leaf without an exactly feasible point, under a strict rule with a relative tolerance.
//!
//! The bound of such a leaf covers more of the tolerance than its solution may use, so it never prunes
//! (`journal/amplification_rule_disagrees_with_check.md`).

use shunter_engine::Submission;
use shunter_model::Problem;

use super::Shared;
use crate::residual::{Correction, correct_solution};

/// With more continuous columns, the relative tolerance takes a rational solve to its work limit.
const MAX_EXACT_COLUMN_COUNT: usize = 100;

impl Shared {
    /// Submits the point that the rule accepts with the integer columns of `presolved_values`, if certified
    /// rays prove that they have no exactly feasible one. Returns whether that closes their leaf.
    pub(super) fn close_inexact_leaf(&self, presolved_values: &[f64]) -> bool {
        let (problem, stop) = (&self.original, &self.signals.is_finished);
        let column_count = problem.is_integer.iter().filter(|&&is_integer| !is_integer).count();
        let Some(rule) = (self.get_strict_rule())
            .filter(|rule| rule.tolerances.relative > 0.0 && column_count > MAX_EXACT_COLUMN_COUNT)
        else {
            return false;
        };
        let is_infeasible = |problem: &Problem, values: &[f64]| {
            matches!(correct_solution(problem, values, stop), Correction::Infeasible)
        };
        let values = self.prepared.restore_solution(presolved_values.to_vec());
        if !is_infeasible(self.prepared.get_problem(), presolved_values)
            || !is_infeasible(problem, &values)
        {
            return false;
        }
        let correct_values = |values: &[f64], magnitudes: &[f64]| {
            let tolerances = rule.tolerances.restrict_to_point(problem, magnitudes);
            tolerances.correct_solution(problem, values, stop)
        };
        // `values` may be far from the points of the leaf, so its zeros must not remove a tolerance.
        let magnitudes = Vec::from_iter(values.iter().map(|value| value.abs().max(1.0)));
        let correction = match correct_values(&values, &magnitudes) {
            Correction::Solved(values)
                if rule.tolerances.compute_excess(problem, &values) > 0.0 =>
            {
                correct_values(&values, &values)
            }
            correction => correction,
        };
        match correction {
            Correction::Solved(values) => {
                matches!(self.submit_original_solution(values), Submission::Feasible { .. })
            }
            Correction::Infeasible => self.get_applied_rule().is_some(),
            Correction::Undecided => false,
        }
    }
}
