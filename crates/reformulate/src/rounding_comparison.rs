//! Recognizes the model of a stored job of rule version 0, whose reader added the ranges, constants
//! and repeated terms of a file in binary and not as decimals.

use shunter_model::{Model, Problem, is_integer};

use crate::job_model::{JobModel, Mapping, RelaxedSide};

const RELATIVE_TOLERANCE: f64 = 1e-12;

/// The difference is relative to the larger magnitude, and to at least `min_scale`.
fn is_close(first: f64, second: f64, min_scale: f64) -> bool {
    let scale = first.abs().max(second.abs()).max(min_scale);
    first == second
        || scale.is_finite()
            && !(is_integer(first) && is_integer(second))
            && (first - second).abs() <= RELATIVE_TOLERANCE * scale
}

fn are_close(first: &[f64], second: &[f64], min_scale: f64) -> bool {
    first.len() == second.len()
        && first.iter().zip(second).all(|(&first, &second)| is_close(first, second, min_scale))
}

fn are_problems_close(first: &Problem, second: &Problem) -> bool {
    // An all-integer row has no tolerance, so a side of 2.0000000000000004 excludes the activity 2.
    let has_same_activities = |row: usize| {
        let round_sides =
            |problem: &Problem| (problem.row_lower[row].ceil(), problem.row_upper[row].floor());
        let is_integer_term = |(column, value)| second.is_integer[column] && is_integer(value);
        round_sides(first) == round_sides(second)
            || !second.get_row(row).iter().all(is_integer_term)
    };
    first.is_integer == second.is_integer
        && first.rows.starts == second.rows.starts
        && first.rows.indices == second.rows.indices
        && first.column_lower == second.column_lower
        && first.column_upper == second.column_upper
        && is_close(first.objective_offset, second.objective_offset, 1.0)
        && are_close(&first.objective, &second.objective, 0.0)
        && are_close(&first.rows.values, &second.rows.values, 0.0)
        && are_close(&first.row_lower, &second.row_lower, 1.0)
        && are_close(&first.row_upper, &second.row_upper, 1.0)
        && (0..first.row_count()).all(has_same_activities)
}

fn are_mappings_close(first: &Mapping, second: &Mapping) -> bool {
    let are_sides_close = |(first, second): (&RelaxedSide, &RelaxedSide)| {
        let RelaxedSide { limit, condition_coefficient, .. } = *second;
        RelaxedSide { limit, condition_coefficient, ..*first } == *second
            && is_close(first.limit, limit, 1.0)
            && is_close(first.condition_coefficient, condition_coefficient, 0.0)
    };
    first.reference == second.reference
        && first.definitions == second.definitions
        && is_close(first.objective_offset, second.objective_offset, 1.0)
        && are_close(&first.objective, &second.objective, 0.0)
        && first.relaxed_sides.len() == second.relaxed_sides.len()
        && first.relaxed_sides.iter().zip(&second.relaxed_sides).all(are_sides_close)
}

impl JobModel {
    /// Returns whether `stored` differs only by rounding errors that the feasibility tolerance covers.
    pub fn is_equal_up_to_rounding(&self, stored: &Self) -> bool {
        let Model { name, sense, problem, column_names, row_names } = &self.linear;
        let other = &stored.linear;
        (name, sense, column_names, row_names)
            == (&other.name, &other.sense, &other.column_names, &other.row_names)
            && are_problems_close(problem, &other.problem)
            && match (&self.mapping, &stored.mapping) {
                (Some(first), Some(second)) => are_mappings_close(first, second),
                (first, second) => first == second,
            }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_rounding_errors_are_close() {
        assert!(is_close(7.1 - 1.2, 5.9, 1.0) && is_close(0.1 + 0.2 - 0.3, 0.0, 1.0));
        assert!(is_close(f64::INFINITY, f64::INFINITY, 1.0));
        assert!(!is_close(5.9, 5.900000001, 1.0) && !is_close(1e-13, 2e-13, 0.0));
        assert!(!is_close(1e14, 1e14 + 1.0, 1.0) && !is_close(0.5, f64::INFINITY, 1.0));
    }
}
