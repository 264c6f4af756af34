//! The penalty on the distance from a reference solution.

use crate::{
    ChangePenalty, MAX_PENALTY,
    draft::{Draft, Row},
    job_model::Definition,
};

/// Keeps the objective constant exact enough.
const MAX_REFERENCE: f64 = 1e12;

impl Draft {
    /// A column whose reference is at a bound, as that of every binary is, changes only its cost.
    pub fn charge_changes(&mut self, options: &ChangePenalty) -> Result<(), String> {
        let penalty = options.penalty;
        if !(0.0..=MAX_PENALTY).contains(&penalty) {
            return Err(format!("change_penalty is {penalty}; expected 0 to {MAX_PENALTY:e}"));
        }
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
            self.columns.objective[column] += slope;
            self.columns.objective_offset -= slope * reference;
            // |x - reference| = 2 max(x - reference, 0) - (x - reference).
            if penalty > 0.0 && can_decrease && reference < self.columns.column_upper[column] {
                let name = format!("{name} (increase)");
                let upper = self.columns.column_upper[column].ceil() - reference;
                let increase = self.add_column(name.clone(), 2.0 * penalty, upper, true);
                self.mapping.definitions.push(Definition::Increase { column, reference });
                self.add_row(
                    name,
                    Row::from_side(vec![(column, 1.0), (increase, -1.0)], 1.0, reference),
                );
            }
        }
        if self.mapping.reference.is_empty() {
            return Err("change_penalty charges integer variables, but the start gives none".into());
        }
        Ok(())
    }
}
