//! How the reductions of a large problem use several threads.
//!
//! Nearly all of a pass only finds that nothing can be reduced. So all threads first screen the rows or
//! columns of the unchanged problem, and one thread then checks and reduces the few that pass. A screen
//! therefore affects the strength of presolve, but never its correctness.

use shunter_parallel::select_indices;

use crate::working::WorkingProblem;

/// The size alone decides, so that the result does not depend on the thread count.
const MIN_SCREENED_NONZERO_COUNT: u64 = 500_000;
/// A few milliseconds, so that waking the threads costs little.
const BATCH_WORK: u64 = 1_000_000;
/// The work that a search of a screened problem earns with each change.
const WORK_PER_CHANGE: u64 = 3000;

impl WorkingProblem<'_> {
    pub fn is_screened(&self) -> bool {
        self.assumes_large_problem || self.nonzero_count >= MIN_SCREENED_NONZERO_COUNT
    }

    /// Returns the work limit of a search whose cost is not linear, as [`Self::get_work_limit`] does. On a
    /// screened problem the search gets less, and earns more for as long as it succeeds.
    pub fn start_search(&mut self, passes: u64, base: u64) -> u64 {
        if !self.is_screened() {
            return self.get_work_limit(passes, base);
        }
        self.credit_start_count = self.change_count;
        self.work + 5 * BATCH_WORK
    }

    pub fn get_work_credit(&self) -> u64 {
        WORK_PER_CHANGE * self.change_count.saturating_sub(self.credit_start_count)
    }

    /// Returns how many searches run on one state of the problem, where a screened one takes `count`.
    pub fn get_batch_size(&self, count: usize) -> usize {
        if self.is_screened() { count } else { 1 }
    }

    /// Returns the size of the batch that follows one of `batch_size` searches, which took `work`.
    pub fn choose_batch_size(&self, batch_size: usize, work: u64) -> usize {
        let fitting_size = batch_size as u64 * BATCH_WORK / work.max(BATCH_WORK / 4);
        self.get_batch_size((fitting_size as usize).max(16))
    }

    /// Returns the active rows. Of a screened problem, only those for which `may_reduce` holds.
    pub fn screen_rows(&self, may_reduce: impl Fn(usize) -> bool + Sync) -> Vec<usize> {
        select_indices(self.rows.len(), |row| {
            self.is_row_active[row] && (!self.is_screened() || may_reduce(row))
        })
    }

    /// As [`Self::screen_rows`].
    pub fn screen_columns(&self, may_reduce: impl Fn(usize) -> bool + Sync) -> Vec<usize> {
        select_indices(self.columns.len(), |column| {
            self.is_column_active[column] && (!self.is_screened() || may_reduce(column))
        })
    }
}
