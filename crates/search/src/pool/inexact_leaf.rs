//! Decides a large leaf without a better exactly feasible point, under a strict rule with a relative tolerance.
//!
//! The bound of such a leaf covers more of the tolerance than its solution may use, so it never prunes
//! (`journal/amplification_rule_disagrees_with_check.md`).

use std::sync::atomic::Ordering::Relaxed;

use shunter_engine::Submission;
use shunter_model::Problem;
use shunter_relax::{Certifier, Limits, Simplex};

use super::Shared;
use crate::{
    polish::fix_integer_columns,
    residual::{Correction, correct_solution},
};

/// With more continuous columns, the relative tolerance takes a rational solve to its work limit.
const MAX_EXACT_COLUMN_COUNT: usize = 100;

impl Shared {
    /// Returns whether the LP bound of `leaf` for exactly feasible points is above the threshold.
    fn are_exact_points_pruned(&self, leaf: &Problem) -> bool {
        let (mut lp, should_stop) = (Simplex::new(leaf), || self.signals.is_finished.load(Relaxed));
        lp.solve(&Limits { should_stop: Some(&should_stop), ..Limits::default() });
        let bound = Certifier::new(leaf).certify_duals(
            &leaf.column_lower,
            &leaf.column_upper,
            lp.get_row_duals(),
        );
        bound.get_value() > self.signals.threshold.load()
    }

    /// Submits the point that the rule accepts with the integer columns of `presolved_values`. Returns whether that
    /// closes their leaf, which needs certificates that it has no exactly feasible point within the threshold.
    pub(super) fn close_inexact_leaf(&self, presolved_values: &[f64]) -> bool {
        let (problem, stop) = (&self.original, &self.signals.is_finished);
        let column_count = problem.is_integer.iter().filter(|&&is_integer| !is_integer).count();
        let Some(rule) = (self.get_strict_rule())
            .filter(|rule| rule.tolerances.relative > 0.0 && column_count > MAX_EXACT_COLUMN_COUNT)
        else {
            return false;
        };
        let excludes_exact_points = |problem: &Problem, values: &[f64]| {
            matches!(correct_solution(problem, values, stop), Correction::Infeasible)
                || self.are_exact_points_pruned(&fix_integer_columns(problem, values))
        };
        let values = self.prepared.restore_solution(presolved_values.to_vec());
        let is_completed = match rule.tolerances.correct_strictly(problem, &values, stop) {
            Correction::Solved(values) => {
                matches!(self.submit_original_solution(values), Submission::Feasible { .. })
            }
            Correction::Infeasible => self.get_applied_rule().is_some(),
            Correction::Undecided => false,
        };
        // The submission may have lowered the threshold.
        is_completed
            && excludes_exact_points(self.prepared.get_problem(), presolved_values)
            && excludes_exact_points(problem, &values)
    }
}
