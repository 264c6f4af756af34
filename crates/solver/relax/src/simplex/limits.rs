//! Replaces the sides and the bounds of the problem itself, and keeps the factorization.

use std::sync::Arc;

use shunter_model::Problem;

use super::Simplex;
use crate::Certifier;

fn get_limits(problem: &Problem, variable: usize) -> (f64, f64) {
    match variable.checked_sub(problem.column_count()) {
        Some(row) => (problem.row_lower[row], problem.row_upper[row]),
        None => (problem.column_lower[variable], problem.column_upper[variable]),
    }
}

impl Simplex {
    /// Adopts the sides and the bounds of `source`, which has the same columns and rows. They may be wider than the
    /// present ones. It takes linear time in the columns and rows.
    pub fn set_limits(&mut self, source: &Problem) {
        let scaled = Arc::make_mut(&mut self.scaled);
        let problem = Problem {
            column_lower: source.column_lower.clone(),
            column_upper: source.column_upper.clone(),
            row_lower: source.row_lower.clone(),
            row_upper: source.row_upper.clone(),
            ..scaled.problem.clone()
        };
        let previous = Problem {
            column_lower: std::mem::replace(&mut self.column_lower, source.column_lower.to_vec())
                .into(),
            column_upper: std::mem::replace(&mut self.column_upper, source.column_upper.to_vec())
                .into(),
            ..std::mem::replace(&mut scaled.problem, problem)
        };
        self.free_variables.clear();
        self.crossed_bound_count = 0;
        for variable in 0..self.variables.len() {
            let limits @ (lower, upper) = get_limits(source, variable);
            self.crossed_bound_count += usize::from(lower > upper);
            if scaled.scale_bounds(variable, lower, upper) == (f64::NEG_INFINITY, f64::INFINITY) {
                self.free_variables.push(variable as u32);
            }
            if limits != get_limits(&previous, variable) {
                self.pending.set(variable, true);
            }
        }
        // Its implied bounds follow from the previous limits.
        self.certifier = Certifier::new(&scaled.problem);
        (self.repair_failure_count, self.skipped_proof_count) = (0, 0);
        self.invalidate_result();
    }
}
