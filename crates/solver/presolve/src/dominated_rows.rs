//! Compares nested covering, packing and partitioning rows.

use shunter_parallel::map_indices;

use crate::working::WorkingProblem;

const BATCH_SIZE: usize = 4096;
/// In a batch, the search for the supersets of one row ends after this much work.
const MAX_BATCHED_ROW_WORK: u64 = 20_000;

impl WorkingProblem<'_> {
    /// Considers the rows that sum columns with lower bound 0, in which a subset has at most the
    /// activity of its superset.
    pub fn reduce_nested_rows(&mut self, work_limit: u64) {
        let signatures = map_indices(self.rows.len(), |row| {
            let add_entry = |bits: u64, (column, value): (usize, f64)| {
                (value == 1.0 && self.columns[column].lower == 0.0)
                    .then_some(bits | 1 << (column % 64))
            };
            self.iterate_row(row)
                .try_fold(0, add_entry)
                .filter(|_| self.is_row_exact(row))
                .unwrap_or(0)
        });
        let subsets = Vec::from_iter((0..self.rows.len()).filter(|&row| signatures[row] != 0));
        for batch in subsets.chunks(self.get_batch_size(BATCH_SIZE)) {
            if self.should_stop(work_limit) {
                break;
            }
            let results =
                map_indices(batch.len(), |index| self.list_supersets(batch[index], &signatures));
            // The comparisons remove only whole rows and columns, so a subset stays one.
            for (&subset, (supersets, work)) in batch.iter().zip(results) {
                self.work += work;
                for superset in supersets {
                    if self.is_row_active[subset] && self.is_row_active[superset] {
                        self.compare_nested_rows(subset, superset);
                    }
                }
            }
        }
    }

    /// Returns the rows with a signature that have all columns of `subset`, and the work.
    fn list_supersets(&self, subset: usize, signatures: &[u64]) -> (Vec<usize>, u64) {
        let columns = self.iterate_row(subset).map(|entry| entry.0);
        let Some(shortest) = columns.clone().min_by_key(|&column| self.columns[column].length)
        else {
            return Default::default();
        };
        let length = self.rows[subset].length;
        let (mut supersets, mut work) = (Vec::new(), u64::from(length));
        for (row, _) in self.iterate_column(shortest) {
            work += 1;
            if work > MAX_BATCHED_ROW_WORK && self.is_screened() {
                break;
            } else if row != subset
                && signatures[subset] & !signatures[row] == 0
                && length <= self.rows[row].length
            {
                let missing =
                    columns.clone().position(|column| self.get_coefficient(row, column) == 0.0);
                work += 2 * missing.map_or(u64::from(length), |position| position as u64 + 1);
                supersets.extend(missing.is_none().then_some(row));
            }
        }
        (supersets, work)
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
