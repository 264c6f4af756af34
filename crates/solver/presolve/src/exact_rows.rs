//! Removes a row whose fixed columns have stayed in it, in exact decimal arithmetic.

use shunter_model::{EXACT_INTEGER_LIMIT, compute_largest_multiple};

use crate::working::{ColumnClass, Kind, Outcome, WorkingProblem};

impl WorkingProblem<'_> {
    /// Removes `row` if it has fixed columns and at most one other, which is integer and gets its bounds from
    /// `row`. Returns whether it did. The search decides on a violated row of continuous columns, which has a tolerance.
    pub fn absorb_row_exactly(&mut self, row: usize) -> Outcome<bool> {
        if !self.has_retained_column || !self.is_row_exact(row) {
            return Ok(false);
        }
        let is_fixed =
            |entry: &(usize, f64)| self.columns[entry.0].lower == self.columns[entry.0].upper;
        let unfixed_entries =
            Vec::from_iter(self.iterate_row(row).filter(|entry| !is_fixed(entry)).take(2));
        let (column, coefficient, old_bounds) = match unfixed_entries[..] {
            _ if unfixed_entries.len() == self.rows[row].length as usize => return Ok(false),
            [] => (None, 1.0, (0.0, 0.0)),
            [(column, value)] if self.columns[column].kind == Kind::Integer => {
                (Some(column), value, (self.columns[column].lower, self.columns[column].upper))
            }
            _ => return Ok(false),
        };
        let [negated_lower, upper] = [-coefficient.signum(), coefficient.signum()].map(|sign| {
            let entries = self.iterate_row(row).filter(is_fixed);
            let terms = entries.map(|(other, value)| (sign * value, self.columns[other].lower));
            compute_largest_multiple(self.rows[row].get_side(sign), terms, coefficient.abs())
        });
        let (lower, upper) = (old_bounds.0.max(-negated_lower), old_bounds.1.min(upper));
        let is_exact =
            |bound: f64, old_bound: f64| bound == old_bound || bound.abs() < EXACT_INTEGER_LIMIT;
        if lower > upper && self.rows[row].column_class != ColumnClass::Continuous {
            return Err(self.create_conflict(row));
        } else if lower > upper || !is_exact(lower, old_bounds.0) || !is_exact(upper, old_bounds.1)
        {
            return Ok(false);
        }
        self.remove_row(row);
        if let Some(column) = column {
            self.reasons.push((column as u32, row as u32));
            self.tighten_bounds(column, lower, upper);
        }
        Ok(true)
    }
}
