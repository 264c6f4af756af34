//! The penalty on the distance from a reference solution.

use shunter_model::{
    EXACT_INTEGER_LIMIT, add_decimals_exactly, is_auxiliary_name, multiply_decimals_exactly,
};

use crate::{
    ChangePenalty, MAX_PENALTY,
    draft::{Draft, Row},
    job_model::Definition,
};

/// Keeps the objective constant exact enough.
const MAX_REFERENCE: f64 = 1e12;

impl Draft {
    /// A column whose reference is at a bound, as that of every binary is, changes only its cost,
    /// unless the penalty would round that cost or the objective constant.
    pub fn charge_changes(&mut self, options: &ChangePenalty) -> Result<(), String> {
        let penalty = options.penalty;
        if !(0.0..=MAX_PENALTY).contains(&penalty) {
            return Err(format!("change_penalty is {penalty}; expected 0 to {MAX_PENALTY:e}"));
        }
        for (column, value) in options.reference.iter().enumerate() {
            let Some(value) = value.filter(|_| self.columns.is_integer[column]) else { continue };
            let (reference, name) = (value.round(), &self.model.column_names[column]);
            if is_auxiliary_name(name) {
                continue;
            } else if reference.abs() > MAX_REFERENCE {
                return Err(format!(
                    "change_penalty: the start value {value:e} of {name} exceeds {MAX_REFERENCE:e}"
                ));
            }
            self.mapping.reference.push((column, reference));
            if penalty > 0.0 && self.fold_penalty(column, reference, penalty).is_none() {
                self.charge_distance(column, reference, 1.0, penalty);
                self.charge_distance(column, reference, -1.0, penalty);
            }
        }
        if self.mapping.reference.is_empty() {
            return Err("change_penalty charges integer variables, but the start gives none".into());
        }
        Ok(())
    }

    /// Adds the penalty to the cost of `column` and to the objective constant. Changes nothing and
    /// returns `None` unless each result is exact.
    fn fold_penalty(&mut self, column: usize, reference: f64, penalty: f64) -> Option<()> {
        let can_decrease = reference > self.columns.column_lower[column];
        let slope = if can_decrease { -penalty } else { penalty };
        let cost = add_decimals_exactly(self.columns.objective[column], slope)?;
        if reference != 0.0 || can_decrease {
            let increase_cost = add_decimals_exactly(penalty, penalty)?;
            let shift = multiply_decimals_exactly(-slope, reference)?;
            // Beyond this limit, the terms that cancel the constant hide the differences of the costs.
            self.columns.objective_offset =
                add_decimals_exactly(self.columns.objective_offset, shift)
                    .filter(|offset| offset.abs() < EXACT_INTEGER_LIMIT)?;
            // |x - reference| = 2 max(x - reference, 0) - (x - reference).
            if can_decrease {
                self.charge_distance(column, reference, 1.0, increase_cost);
            }
        }
        self.columns.objective[column] = cost;
        Some(())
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
