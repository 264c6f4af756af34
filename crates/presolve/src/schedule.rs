//! The order of the reductions and their work limits.

use crate::{
    Implication, Mode,
    probing::ProbingState,
    working::{Outcome, WorkingProblem},
};

const ROUND_LIMIT: usize = 12;
/// The share of rows and columns that a round must change for another round to follow.
const PROGRESS_THRESHOLD: f64 = 0.002;

impl WorkingProblem<'_> {
    /// Runs all reductions of the mode, and returns the implications that probing found.
    pub fn run_reductions(&mut self) -> Outcome<Vec<Implication>> {
        let is_fast = self.mode == Mode::Fast;
        let work_limit = if is_fast {
            self.get_work_limit(40, 100_000)
        } else {
            self.get_work_limit(100, 100_000_000)
        };
        let mut probing = ProbingState::default();
        self.propagate_changes()?;
        for _ in 0..if is_fast { 3 } else { ROUND_LIMIT } {
            let change_count = self.change_count;
            if self.should_stop(work_limit) {
                break;
            }
            self.run_structural_reductions(&mut probing)?;
            let is_progressing = |this: &Self| {
                let size = this
                    .is_column_active
                    .iter()
                    .chain(&this.is_row_active)
                    .filter(|&&is_active| is_active)
                    .count();
                (this.change_count - change_count) as f64 > PROGRESS_THRESHOLD * size as f64
            };
            if !is_fast && !self.is_knapsack() && !self.is_set_cover() {
                let budget = (20 * self.nonzero_count).clamp(200_000, 4_000_000);
                self.probe_binaries(&mut probing, budget, work_limit)?;
                self.propagate_changes()?;
                self.merge_cliques(&probing.implications, self.get_work_limit(10, 2_000_000));
                self.propagate_changes()?;
            }
            if !is_progressing(self) {
                break;
            }
        }
        // These bounds do not follow from the rows, so they would block substitutions earlier.
        if self.allows_dual_reductions() {
            self.tighten_bounds_by_duality();
            self.propagate_changes()?;
        }
        self.scale_small_rows();
        Ok(probing.implications)
    }

    /// Reduces changed rows and columns until none is left.
    pub fn propagate_changes(&mut self) -> Outcome {
        let work_limit = self.get_work_limit(20, 1_000_000);
        for _ in 0..200 {
            let change_count = self.change_count;
            self.reduce_dirty_rows(work_limit)?;
            self.reduce_dirty_columns();
            self.work += (self.rows.len() + self.columns.len()) as u64 / 4;
            if self.change_count == change_count || self.should_stop(work_limit) {
                break;
            }
            self.compact_entries();
        }
        Ok(())
    }

    fn run_structural_reductions(&mut self, probing: &mut ProbingState) -> Outcome {
        let base_work = if self.mode == Mode::Fast { 20_000 } else { 5_000_000 };
        let reductions: [&dyn Fn(&mut Self) -> Outcome; 5] = [
            &Self::substitute_doubletons,
            &Self::merge_parallel_rows,
            &|this| {
                this.detect_implied_integers();
                this.substitute_free_columns();
                Ok(())
            },
            &|this| {
                if this.allows_dual_reductions() {
                    this.merge_parallel_columns();
                    this.fix_replaceable_columns();
                    this.fix_dominated_columns(this.get_work_limit(10, base_work));
                }
                Ok(())
            },
            &|this| {
                this.reduce_nested_rows(this.get_work_limit(5, base_work));
                Ok(())
            },
        ];
        let first_step = self.steps.len();
        for reduce in reductions {
            let change_count = self.change_count;
            if !self.should_stop(u64::MAX) {
                reduce(self)?;
                self.work += self.nonzero_count;
            }
            if self.change_count != change_count {
                self.compact_entries();
                self.propagate_changes()?;
            }
        }
        self.drop_merged_implications(&mut probing.implications, first_step);
        Ok(())
    }
}
