//! The penalty on the distance from a reference solution.

use crate::{
    ChangePenalty, MAX_PENALTY,
    draft::{Draft, Row},
    job_model::Definition,
};

/// Keeps the objective constant exact enough.
const MAX_REFERENCE: f64 = 1e12;
/// The rounding error that folded penalties may add to the objective at the reference: a tenth of the
/// optimality tolerance.
const MAX_FOLDING_ERROR: f64 = 1e-7;

/// Returns the exact rounding error of `first + second` (Knuth's two-sum).
fn compute_sum_error(first: f64, second: f64) -> f64 {
    let sum = first + second;
    let added = sum - first;
    ((first - (sum - added)) + (second - added)).abs()
}

impl Draft {
    /// A column whose reference is at a bound, as that of every binary is, changes only its cost,
    /// unless the penalty would round that cost or the objective constant.
    pub fn charge_changes(&mut self, options: &ChangePenalty) -> Result<(), String> {
        let penalty = options.penalty;
        if !(0.0..=MAX_PENALTY).contains(&penalty) {
            return Err(format!("change_penalty is {penalty}; expected 0 to {MAX_PENALTY:e}"));
        }
        let mut folding_error = 0.0;
        for (column, value) in options.reference.iter().enumerate() {
            let Some(value) = value.filter(|_| self.columns.is_integer[column]) else { continue };
            let (reference, name) = (value.round(), &self.model.column_names[column]);
            if reference.abs() > MAX_REFERENCE {
                return Err(format!(
                    "change_penalty: the start value {value:e} of {name} exceeds {MAX_REFERENCE:e}"
                ));
            }
            self.mapping.reference.push((column, reference));
            let can_decrease = reference > self.columns.column_lower[column];
            let slope = if can_decrease { -penalty } else { penalty };
            // The folded terms cancel at the reference, and their rounding errors remain.
            let error = reference.abs() * compute_sum_error(self.columns.objective[column], slope)
                + slope.mul_add(reference, -(slope * reference)).abs()
                + compute_sum_error(self.columns.objective_offset, -slope * reference);
            if folding_error + error > MAX_FOLDING_ERROR {
                self.charge_distance(column, reference, 1.0, penalty);
                self.charge_distance(column, reference, -1.0, penalty);
                continue;
            }
            folding_error += error;
            self.columns.objective[column] += slope;
            self.columns.objective_offset -= slope * reference;
            // |x - reference| = 2 max(x - reference, 0) - (x - reference).
            if penalty > 0.0 && can_decrease {
                self.charge_distance(column, reference, 1.0, 2.0 * penalty);
            }
        }
        if self.mapping.reference.is_empty() {
            return Err("change_penalty charges integer variables, but the start gives none".into());
        }
        Ok(())
    }

    /// Adds a column of `cost` for the positive part of `direction * (x - reference)`.
    fn charge_distance(&mut self, column: usize, reference: f64, direction: f64, cost: f64) {
        let (label, bound, definition) = if direction > 0.0 {
            (
                "increase",
                self.columns.column_upper[column],
                Definition::Increase { column, reference },
            )
        } else {
            (
                "decrease",
                self.columns.column_lower[column],
                Definition::Decrease { column, reference },
            )
        };
        let largest_distance = (direction * (bound - reference)).ceil();
        if largest_distance > 0.0 {
            let name = format!("{} ({label})", self.model.column_names[column]);
            let distance = self.add_column(name.clone(), cost, largest_distance, true);
            self.mapping.definitions.push(definition);
            let entries = vec![(column, 1.0), (distance, -direction)];
            self.add_row(name, Row::from_side(entries, direction, reference));
        }
    }
}
