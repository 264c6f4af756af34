//! Compares nested covering, packing and partitioning rows.

use crate::working::WorkingProblem;

impl WorkingProblem<'_> {
    /// Considers the rows that sum columns with lower bound 0, in which a subset has at most the
    /// activity of its superset.
    pub fn reduce_nested_rows(&mut self, work_limit: u64) {
        let mut signatures = vec![0u64; self.rows.len()];
        for row in self.list_active_rows() {
            if self
                .iterate_row(row)
                .all(|(column, value)| value == 1.0 && self.columns[column].lower == 0.0)
                && self.is_row_exact(row)
            {
                signatures[row] =
                    self.iterate_row(row).fold(0, |bits, entry| bits | 1 << (entry.0 % 64));
            }
        }
        for subset in 0..self.rows.len() {
            if signatures[subset] == 0 || self.should_stop(work_limit) {
                continue;
            }
            let columns = self.iterate_row(subset).map(|entry| entry.0);
            let Some(shortest) = columns.min_by_key(|&column| self.columns[column].length) else {
                continue;
            };
            self.work += u64::from(self.rows[subset].length + self.columns[shortest].length);
            let supersets: Vec<usize> = self
                .iterate_column(shortest)
                .map(|entry| entry.0)
                .filter(|&row| row != subset && signatures[subset] & !signatures[row] == 0)
                .collect();
            for superset in supersets {
                if self.is_row_active[subset] && self.is_subset(subset, superset) {
                    self.compare_nested_rows(subset, superset);
                }
            }
        }
    }

    fn is_subset(&mut self, subset: usize, superset: usize) -> bool {
        if self.rows[subset].length > self.rows[superset].length {
            return false;
        }
        let missing = self
            .iterate_row(subset)
            .position(|entry| self.get_coefficient(superset, entry.0) == 0.0);
        self.work +=
            2 * missing.map_or(u64::from(self.rows[subset].length), |position| position as u64 + 1);
        missing.is_none()
    }

    fn compare_nested_rows(&mut self, subset: usize, superset: usize) {
        let (small, large) = (&self.rows[subset], &self.rows[superset]);
        if small.lower >= large.upper {
            let extra = self
                .iterate_row(superset)
                .filter(|entry| self.get_coefficient(subset, entry.0) == 0.0);
            for (column, _) in extra.collect::<Vec<_>>() {
                self.reasons.extend([subset, superset].map(|row| (column as u32, row as u32)));
                self.fix_column(column, 0.0);
            }
        } else if large.lower.is_finite() && large.lower <= small.lower && !large.is_equality() {
            self.set_sides(superset, f64::NEG_INFINITY, large.upper);
        } else if small.upper.is_finite() && small.upper >= large.upper && !small.is_equality() {
            self.set_sides(subset, small.lower, f64::INFINITY);
        }
    }
}
