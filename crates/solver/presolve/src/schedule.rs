//! The order of the reductions and their work limits.

use shunter_settings::{Switch, define_switch, record_results};

use crate::{
    Implication, Mode,
    probing::ProbingState,
    working::{Outcome, WorkingProblem},
};

define_switch!(DOUBLETONS, "presolve.doubletons", true, "Substitution in equations of two columns");
define_switch!(PARALLEL_ROWS, "presolve.parallel_rows", true, "Merging of parallel rows");
define_switch!(SWITCHED_COLUMNS, "presolve.switched_columns", true, "Dual substitution");
define_switch!(FREE_COLUMNS, "presolve.free_columns", true, "Implied integers and free columns");
define_switch!(
    DOMINATED_COLUMNS,
    "presolve.dominated_columns",
    true,
    "Parallel and dominated columns"
);
define_switch!(NESTED_ROWS, "presolve.nested_rows", true, "Rows that contain another row");
define_switch!(
    CLIQUE_ACTIVITIES,
    "presolve.clique_activities",
    true,
    "Activity bounds from cliques"
);
define_switch!(PROBING, "presolve.probing", true, "Probing of binary columns");
define_switch!(CLIQUE_MERGING, "presolve.clique_merging", true, "Merging of cliques");
define_switch!(EXCLUSIVE_ROWS, "presolve.exclusive_rows", true, "Merging of exclusive rows");
define_switch!(SPARSIFICATION, "presolve.sparsification", true, "Cancellation of nonzeros");
define_switch!(RESOURCE_LEVELS, "presolve.resource_levels", true, "Elimination of resource levels");
define_switch!(PRECEDENCES, "presolve.precedences", true, "Equations from precedences");
define_switch!(SMALL_BLOCKS, "presolve.small_blocks", true, "Convex hulls of small blocks");
define_switch!(DUAL_BOUNDS, "presolve.dual_bounds", true, "Column bounds from duality");
define_switch!(RAYS, "presolve.rays", true, "Removal of rays without a cost");
define_switch!(SYMMETRY, "presolve.symmetry", true, "Symmetry breaking");

const ROUND_LIMIT: usize = 12;
/// A reduction runs again once the changes since its last start exceed this share of the rows and
/// columns: the first share if it found something then, and the second if not.
const REPETITION_THRESHOLDS: [f64; 2] = [0.004, 0.04];
/// Below this nonzero count a pass is so cheap that any change justifies it.
const SMALL_NONZERO_COUNT: u64 = 10_000;
/// From this nonzero count on, the reductions that remove least would delay the first solution by seconds.
pub const LARGE_NONZERO_COUNT: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Reduction {
    Doubletons,
    ParallelRows,
    SwitchedColumns,
    FreeColumns,
    DominatedColumns,
    NestedRows,
    CliqueActivities,
    Probing,
    CliqueMerging,
    ExclusiveRows,
    Sparsification,
}

const REDUCTIONS: [(Reduction, &Switch); 11] = [
    (Reduction::Doubletons, &DOUBLETONS),
    (Reduction::ParallelRows, &PARALLEL_ROWS),
    (Reduction::SwitchedColumns, &SWITCHED_COLUMNS),
    (Reduction::FreeColumns, &FREE_COLUMNS),
    (Reduction::DominatedColumns, &DOMINATED_COLUMNS),
    (Reduction::NestedRows, &NESTED_ROWS),
    (Reduction::CliqueActivities, &CLIQUE_ACTIVITIES),
    (Reduction::Probing, &PROBING),
    (Reduction::CliqueMerging, &CLIQUE_MERGING),
    (Reduction::ExclusiveRows, &EXCLUSIVE_ROWS),
    (Reduction::Sparsification, &SPARSIFICATION),
];

impl WorkingProblem<'_> {
    /// Runs all reductions of the mode, and returns the implications that probing found.
    pub fn run_reductions(&mut self) -> Outcome<Vec<Implication>> {
        let implications = self.run_phases()?;
        // The search applies no tolerance to a row of integers, so its sides have to include it.
        for row in self.list_active_rows() {
            if self.is_row_dirty[row] {
                self.normalize_integer_row(row)?;
            }
        }
        self.log_step("end");
        Ok(implications)
    }

    fn run_phases(&mut self) -> Outcome<Vec<Implication>> {
        self.log_step("input");
        let mut probing = ProbingState::default();
        self.propagate_changes()?;
        // The knapsack engines finish in less time than the other reductions would take.
        if self.is_knapsack() {
            self.merge_parallel_rows()?;
            return Ok(Vec::new());
        }
        let reformulates_schedules =
            self.mode == Mode::Full && self.nonzero_count < LARGE_NONZERO_COUNT;
        if reformulates_schedules {
            self.run_step(&RESOURCE_LEVELS, Self::eliminate_resource_levels);
            self.log_step("resource levels");
        }
        // Substitution can dissolve a block, and fixing can create one.
        self.tighten_small_blocks()?;
        self.run_rounds(&mut probing)?;
        if reformulates_schedules
            && self.run_step(&PRECEDENCES, Self::add_precedence_equations) == Some(true)
        {
            self.log_step("precedences");
            self.propagate_changes()?;
            self.run_rounds(&mut probing)?;
        }
        self.tighten_small_blocks()?;
        // These bounds do not follow from the rows, so they would block substitutions earlier.
        if self.allows_dual_reductions() {
            self.run_step(&DUAL_BOUNDS, Self::tighten_bounds_by_duality);
            self.propagate_changes()?;
        }
        if self.mode == Mode::Full && !self.is_knapsack() && !self.is_set_cover() {
            let first_step = self.steps.len();
            self.run_step(&RAYS, Self::remove_zero_cost_rays);
            self.drop_stale_implications(&mut probing.implications, first_step);
            if self.steps.len() > first_step {
                self.propagate_changes()?;
            }
            self.log_step("rays");
            let has_fixed_columns = self.run_step(&SYMMETRY, Self::break_symmetry) == Some(true);
            self.log_step("symmetry");
            if has_fixed_columns {
                self.propagate_changes()?;
                if !self.is_screened() {
                    self.run_rounds(&mut probing)?;
                }
            }
        }
        Ok(probing.implications)
    }

    fn tighten_small_blocks(&mut self) -> Outcome {
        if self.mode != Mode::Fast && !self.is_knapsack() {
            self.run_step(&SMALL_BLOCKS, Self::replace_small_blocks);
            self.log_step("hulls");
        }
        self.propagate_changes()
    }

    fn run_rounds(&mut self, probing: &mut ProbingState) -> Outcome {
        let (round_limit, work_limit) = match self.mode {
            Mode::Fast => (3, self.get_work_limit(40, 100_000)),
            _ => (ROUND_LIMIT, self.get_work_limit(100, 100_000_000)),
        };
        // The change count from which each reduction runs again.
        let mut due_counts = [0; REDUCTIONS.len()];
        for _ in 0..round_limit {
            for ((reduction, switch), due_count) in REDUCTIONS.into_iter().zip(&mut due_counts) {
                let start_count = self.change_count;
                if start_count < *due_count || self.should_stop(work_limit) {
                    continue;
                }
                self.run_step(switch, |this| this.run_reduction(reduction, probing, work_limit))
                    .transpose()?;
                self.credit_start_count = u64::MAX;
                self.work += self.nonzero_count / 2;
                let is_successful = self.change_count != start_count;
                self.log_step(reduction);
                if is_successful {
                    self.compact_entries();
                    self.propagate_changes()?;
                }
                *due_count = self.compute_due_count(start_count, is_successful);
            }
        }
        Ok(())
    }

    /// Returns the change count from which a reduction that began at `start_count` runs again.
    fn compute_due_count(&self, start_count: u64, is_successful: bool) -> u64 {
        let is_small = self.nonzero_count < SMALL_NONZERO_COUNT;
        let size = if is_small { 0 } else { self.rows.len() + self.columns.len() };
        // Its own changes rarely let a reduction find enough to pay for a pass over a large problem.
        let (count, threshold) = match self.is_screened() {
            true => (self.change_count, REPETITION_THRESHOLDS[1]),
            false => (start_count, REPETITION_THRESHOLDS[usize::from(!is_successful)]),
        };
        count + 1 + (threshold * size as f64) as u64
    }

    fn run_reduction(
        &mut self,
        reduction: Reduction,
        probing: &mut ProbingState,
        work_limit: u64,
    ) -> Outcome {
        let base_work = if self.mode == Mode::Fast { 20_000 } else { 5_000_000 };
        let is_large = self.nonzero_count >= LARGE_NONZERO_COUNT;
        match reduction {
            Reduction::CliqueActivities | Reduction::ExclusiveRows | Reduction::Sparsification
                if is_large => {}
            Reduction::Doubletons => {
                self.substitute_doubletons()?;
                self.apply_congruences()?;
            }
            Reduction::ParallelRows => self.merge_parallel_rows()?,
            Reduction::SwitchedColumns | Reduction::DominatedColumns
                if !self.allows_dual_reductions() => {}
            Reduction::SwitchedColumns => self.substitute_switched_columns()?,
            Reduction::FreeColumns => {
                self.detect_implied_integers();
                self.substitute_free_columns();
            }
            Reduction::DominatedColumns => {
                let first_step = self.steps.len();
                self.merge_parallel_columns();
                self.drop_stale_implications(&mut probing.implications, first_step);
                self.fix_replaceable_columns();
                let work_limit = self.start_search(10, base_work);
                self.fix_dominated_columns(work_limit);
            }
            Reduction::NestedRows => {
                let work_limit = self.start_search(5, base_work);
                self.reduce_nested_rows(work_limit);
            }
            Reduction::CliqueActivities | Reduction::Probing | Reduction::CliqueMerging
                if self.mode == Mode::Fast || self.is_knapsack() || self.is_set_cover() => {}
            Reduction::CliqueActivities => {
                self.reduce_rows_by_cliques(self.get_work_limit(10, base_work))?
            }
            Reduction::ExclusiveRows | Reduction::Sparsification if self.mode != Mode::Full => {}
            Reduction::ExclusiveRows => {
                self.merge_exclusive_rows(self.get_work_limit(5, base_work))
            }
            Reduction::Sparsification => self.cancel_nonzeros(self.get_work_limit(5, base_work)),
            Reduction::Probing => {
                let budget = (20 * self.nonzero_count).clamp(200_000, 4_000_000);
                self.probe_binaries(probing, budget, work_limit)?;
            }
            Reduction::CliqueMerging => {
                let max_budget = if self.mode == Mode::Full { 30_000_000 } else { 2_000_000 };
                let budget = (300 * self.nonzero_count).clamp(2_000_000, max_budget);
                let work_limit = self.start_search(5, budget);
                self.merge_cliques(&probing.implications, work_limit);
            }
        }
        Ok(())
    }

    /// Reduces changed rows and columns until none is left.
    fn propagate_changes(&mut self) -> Outcome {
        let work_limit = self.get_work_limit(20, 1_000_000);
        for _ in 0..200 {
            let change_count = self.change_count;
            self.reduce_dirty_rows(work_limit)?;
            self.reduce_dirty_columns();
            self.work += (self.rows.len() + self.columns.len()) as u64 / 4;
            if self.change_count == change_count || self.should_stop(work_limit) {
                break;
            }
            // A pass over all rows and columns would dominate a long chain of single changes.
            if self.change_count - change_count > self.columns.len() as u64 / 100 {
                self.compact_entries();
            }
        }
        self.log_step("propagation");
        Ok(())
    }

    /// Runs `step` unless `switch` is off, and credits it with its changes.
    fn run_step<R>(&mut self, switch: &Switch, step: impl FnOnce(&mut Self) -> R) -> Option<R> {
        switch.run_method(|| {
            let start_count = self.change_count;
            let result = step(self);
            record_results((self.change_count - start_count) as usize, 0.0);
            result
        })
    }

    fn log_step(&self, step: impl std::fmt::Debug) {
        tracing::trace!(?step, changes = self.change_count, work = self.work, "presolve");
    }
}
