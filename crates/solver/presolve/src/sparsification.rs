//! Adds multiples of equalities to other rows in order to cancel nonzeros.

use crate::{number::Number, working::WorkingProblem};

/// A larger multiple would amplify the residual of the equality.
const MULTIPLIER_LIMIT: f64 = 1e3;
/// A smaller remainder of a cancellation would make its row badly scaled.
const MIN_COEFFICIENT: f64 = 1e-5;

impl WorkingProblem<'_> {
    pub fn cancel_nonzeros(&mut self, work_limit: u64) {
        let mut equalities = self.list_active_rows();
        equalities.retain(|&row| self.rows[row].is_equality());
        for equality in equalities {
            if self.should_stop(work_limit) {
                break;
            } else if self.rows[equality].length < 3 || !self.is_row_exact(equality) {
                continue;
            }
            // A row that lacks at most one column has one of the two shortest.
            let mut columns: Vec<usize> = self.iterate_row(equality).map(|entry| entry.0).collect();
            columns.sort_by_key(|&column| self.columns[column].length);
            let entries = columns[..2].iter().flat_map(|&column| self.iterate_column(column));
            let mut rows: Vec<usize> = entries.map(|entry| entry.0).collect();
            self.work += (rows.len() + columns.len()) as u64;
            rows.retain(|&row| {
                row != equality && self.rows[row].length + 1 >= self.rows[equality].length
            });
            rows.sort_unstable();
            rows.dedup();
            for row in rows {
                if let Some(multiplier) = self.find_multiplier(equality, &columns, row) {
                    self.subtract_equality(equality, multiplier, row);
                }
            }
        }
    }

    /// Returns the multiple of `equality`, which has `columns`, that cancels most of them in `row`.
    fn find_multiplier(&mut self, equality: usize, columns: &[usize], row: usize) -> Option<f64> {
        let (mut ratios, mut fill_count) = (Vec::new(), 0);
        for &column in columns {
            self.work += 3;
            match self.get_coefficient(row, column) {
                0.0 if fill_count == 1 => return None,
                0.0 => fill_count += 1,
                value => ratios.push(value / self.get_coefficient(equality, column)),
            }
        }
        ratios.sort_unstable_by(f64::total_cmp);
        let run = ratios.chunk_by(|first, second| first == second).max_by_key(|run| run.len())?;
        if run.len() < 2 + fill_count || 2 * run.len() <= columns.len() {
            return None;
        }
        self.work += u64::from(self.rows[row].length);
        // Cliques, covers and heuristics need the rows whose coefficients are all equal.
        let first_value = self.iterate_row(row).next()?.1;
        let loses_form =
            run.len() < columns.len() && self.iterate_row(row).all(|entry| entry.1 == first_value);
        (run[0].abs() <= MULTIPLIER_LIMIT && !loses_form && self.is_row_exact(row))
            .then_some(run[0])
    }

    /// Changes nothing unless all results are exact.
    pub fn subtract_equality(
        &mut self,
        equality: usize,
        multiplier: f64,
        row: usize,
    ) -> Option<()> {
        let subtract = |value: f64, term: f64| {
            (Number::from(value) - Number::from(term) * multiplier).get_exact_value()
        };
        let side = self.rows[equality].upper;
        let (lower, upper) =
            (subtract(self.rows[row].lower, side)?, subtract(self.rows[row].upper, side)?);
        let subtract_entry = |(column, value): (usize, f64)| {
            let value = subtract(self.get_coefficient(row, column), value)?;
            (value == 0.0 || value.abs() >= MIN_COEFFICIENT).then_some((column, value))
        };
        let entries: Vec<_> =
            self.iterate_row(equality).map(subtract_entry).collect::<Option<_>>()?;
        self.work += entries.len() as u64 * (1 + u64::from(self.rows[row].length) / 32);
        entries.into_iter().for_each(|(column, value)| self.set_coefficient(row, column, value));
        self.set_sides(row, lower, upper);
        Some(())
    }
}
