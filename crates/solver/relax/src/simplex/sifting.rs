//! Sifting: with many more columns than rows, only those with small reduced costs get slots.
//!
//! The others are parked at their lower bound. Only boxed columns are parked, so one whose reduced
//! cost has turned negative is made dual feasible again by a flip. The selection is refreshed during
//! a solve, which catches most columns before that happens.

use std::sync::{Arc, OnceLock};

use super::Simplex;
use super::blocked_columns::{BLOCK_WIDTH, BlockedColumns};
use super::scaling::ScaledProblem;
use super::working_set::NO_SLOT;

/// The working set aims at this many columns per row, and at least the minimum.
const COLUMNS_PER_ROW: usize = 5;
const MINIMUM_COLUMN_COUNT: usize = 1000;

/// A smaller reduction of the column count does not pay for the extra pivots and refreshes.
const MINIMUM_REDUCTION: usize = 7;

/// Above this mean column length, as under dense cuts, pricing dominates a pivot, and the two values
/// above are replaced.
const LONG_COLUMN_LENGTH: usize = 25;
const LONG_COLUMN_PARAMETERS: (usize, usize) = (2, 3);

/// After an optimal solve, these replace both values. The slack rows of that basis need no columns.
const COLUMNS_PER_BASIC_COLUMN: usize = 3;
const WARM_MINIMUM_REDUCTION: usize = 4;

/// The least number of pivots between two refreshes.
const REFRESH_INTERVAL: usize = 80;

/// Each row keeps this many columns, so that the restricted problem is rarely infeasible.
const ROW_COVERAGE: u8 = 3;

/// The selection threshold is a quantile of about this many keys.
const SAMPLE_SIZE: usize = 1024;

/// A parked column with a lower reduced cost is dual infeasible.
const VIOLATION_LIMIT: f32 = -1e-9;

/// All columns, for fast pricing.
#[derive(Debug)]
struct ColumnPool {
    blocks: BlockedColumns,
    columns: Vec<u32>,
}

impl ColumnPool {
    fn new(scaled: &ScaledProblem) -> Self {
        let mut columns: Vec<u32> = (0..scaled.problem.column_count() as u32).collect();
        // Sorting within windows keeps the writes of the results local.
        for window in columns.chunks_mut(2048) {
            window.sort_by_cached_key(|&column| {
                BlockedColumns::get_shape_key(&scaled.columns, column as usize)
            });
        }
        let mut blocks = BlockedColumns::default();
        for block in columns.chunks(BLOCK_WIDTH) {
            blocks.push_block(&scaled.columns, block, scaled.problem.row_count());
        }
        Self { blocks, columns }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Sifting {
    pool: Arc<OnceLock<ColumnPool>>,
    products: Vec<f64>,
    /// By column: the reduced cost, or infinity for a fixed column.
    keys: Vec<f32>,
    pub has_parked_columns: bool,
    /// That of the last optimal basis.
    pub basic_column_count: Option<usize>,
    /// The iteration count at which the selection is refreshed.
    pub due_iteration: u64,
    /// The refreshes of this solve that found violations. Each enlarges the working set, which
    /// guarantees termination.
    pub violation_round_count: usize,
}

impl Simplex {
    /// Returns the size of the working set, and the minimum reduction.
    fn get_sifting_parameters(&self) -> (usize, usize) {
        let (columns_per_row, reduction) =
            match self.scaled.problem.nonzero_count() > LONG_COLUMN_LENGTH * self.column_count() {
                true => LONG_COLUMN_PARAMETERS,
                false => (COLUMNS_PER_ROW, MINIMUM_REDUCTION),
            };
        let size = columns_per_row * self.basic_variables.len();
        match self.sifting.basic_column_count {
            Some(count) => (size.min(COLUMNS_PER_BASIC_COLUMN * count), WARM_MINIMUM_REDUCTION),
            None => (size, reduction),
        }
    }

    /// Is called after an optimal solve.
    pub(super) fn record_basic_column_count(&mut self) {
        let is_column = |&&variable: &&u32| (variable as usize) < self.column_count();
        self.sifting.basic_column_count =
            Some(self.basic_variables.iter().filter(is_column).count());
    }

    pub(super) fn get_sifting_size(&self) -> usize {
        let size = self.get_sifting_parameters().0.max(MINIMUM_COLUMN_COUNT);
        size + size * self.sifting.violation_round_count / 64
    }

    pub(super) fn is_sifting_worthwhile(&self) -> bool {
        // Where many columns are at their upper bound, as in a knapsack, steps are long and pass
        // the working set.
        let size = self.get_sifting_size();
        let words = self.basis.is_at_upper.words.iter().zip(&self.is_unfixed.words);
        self.unfixed_column_count > self.get_sifting_parameters().1 * size
            && words
                .map(|(at_upper, unfixed)| (at_upper & unfixed).count_ones() as usize)
                .sum::<usize>()
                < size
    }

    pub(super) fn can_park(&self, column: usize) -> bool {
        let basis = &self.basis;
        self.variables[column].is_boxed()
            && !basis.is_basic.contains(column)
            && !basis.is_at_upper.contains(column)
    }

    /// Sets the key of each unfixed column to `cost_factor * cost` minus its product with `multipliers`.
    fn compute_keys(&mut self, cost_factor: f64) {
        let (scaled, sifting, multipliers) =
            (&self.scaled, &mut self.sifting, self.scratch.values.as_slice());
        sifting.keys.clear();
        sifting.keys.resize(self.column_lower.len(), f32::INFINITY);
        if 4 * self.unfixed_column_count < sifting.keys.len() {
            for column in self.is_unfixed.iter() {
                let product: f64 = scaled
                    .columns
                    .get_vector(column)
                    .iter()
                    .map(|(row, value)| value * multipliers[row])
                    .sum();
                sifting.keys[column] = (cost_factor * scaled.costs[column] - product) as f32;
            }
            return;
        }
        let pool = sifting.pool.get_or_init(|| ColumnPool::new(scaled));
        sifting.products.resize(pool.blocks.get_block_count() * BLOCK_WIDTH, 0.0);
        pool.blocks.multiply(multipliers, 0, &mut sifting.products);
        for (&column, product) in pool.columns.iter().zip(&sifting.products) {
            let column = column as usize;
            let penalty = [f32::INFINITY, 0.0][usize::from(self.is_unfixed.contains(column))];
            sifting.keys[column] = (cost_factor * scaled.costs[column] - product) as f32 + penalty;
        }
    }

    /// Returns the parked columns with a negative key.
    fn list_violations(&self) -> Vec<u32> {
        let keys = (0u32..).zip(&self.sifting.keys).filter(|entry| *entry.1 < VIOLATION_LIMIT);
        keys.map(|entry| entry.0)
            .filter(|&column| self.working_set.slots[column as usize] == NO_SLOT)
            .collect()
    }

    /// Refreshes the selection, unless `requires_violation` and no parked column is dual infeasible.
    /// Returns whether one was. The caller restores dual feasibility.
    pub(super) fn sift_columns(&mut self, requires_violation: bool) -> bool {
        self.solve_duals(!self.has_cost_changes);
        self.compute_keys(1.0);
        let mut violations = self.list_violations();
        let has_violation = !violations.is_empty();
        if requires_violation && !has_violation {
            return false;
        }
        // Each admitted violation is flipped, and takes a pivot or more to repair.
        let keys = &mut self.sifting.keys;
        let limit = 10 + self.basic_variables.len() + self.sifting.violation_round_count;
        let is_truncated = violations.len() > limit;
        if is_truncated {
            violations.select_nth_unstable_by(limit, |&a, &b| {
                keys[a as usize].total_cmp(&keys[b as usize])
            });
            violations[limit..].iter().for_each(|&column| keys[column as usize] = f32::INFINITY);
        }
        let size = self.get_sifting_size();
        self.sifting.has_parked_columns = is_truncated || self.is_sifting_worthwhile();
        let mut columns =
            self.select_columns(if self.is_sifting_worthwhile() { size } else { usize::MAX });
        let missing_count = columns
            .iter()
            .filter(|&&column| self.working_set.slots[column as usize] == NO_SLOT)
            .count();
        let is_rebuild =
            self.working_set.get_column_slot_count() + missing_count > columns.len() * 3 / 2;
        if !is_rebuild {
            columns.retain(|&column| self.working_set.slots[column as usize] == NO_SLOT);
        }
        self.install_columns(&mut columns, is_rebuild);
        self.compute_reduced_costs();
        self.sifting.violation_round_count += usize::from(has_violation);
        self.sifting.due_iteration =
            self.iteration_count + (REFRESH_INTERVAL + 2 * self.unfixed_column_count / size) as u64;
        has_violation
    }

    /// Returns the columns that cannot be parked, about `size` with the smallest keys, and the best
    /// of each row that those cover thinly.
    fn select_columns(&mut self, size: usize) -> Vec<u32> {
        let mut columns: Vec<u32> = Vec::new();
        for (_, column) in self.working_set.iter().skip(self.basic_variables.len()) {
            if self.needs_slot(column) && !self.can_park(column) {
                self.sifting.keys[column] = f32::NEG_INFINITY;
            }
        }
        let keys = &mut self.sifting.keys;
        // Equal keys are frequent. A hash of the column breaks their ties.
        let get_rank = |key: f32, column: usize| {
            key.max(0.0)
                + 1e-11 * (column as u16).wrapping_mul(40503) as f32 * (1.0 + key.abs().min(1e6))
        };
        let stride = 1 + self.unfixed_column_count / SAMPLE_SIZE;
        let mut sample: Vec<f32> =
            (0..keys.len()).step_by(stride).map(|column| get_rank(keys[column], column)).collect();
        let threshold = match size / stride {
            rank if rank < sample.len() => {
                sample.select_nth_unstable_by(rank, f32::total_cmp).1.min(f32::MAX)
            }
            _ => f32::MAX,
        };
        let mut coverage = vec![0u8; self.basic_variables.len()];
        for (column, key) in keys.iter_mut().enumerate() {
            if *key < VIOLATION_LIMIT || (*key <= threshold && get_rank(*key, column) <= threshold)
            {
                *key = f32::INFINITY;
                columns.push(column as u32);
                self.scaled
                    .visit_column(column, |row, _| coverage[row] = coverage[row].saturating_add(1));
            }
        }
        for row in (0..coverage.len()).filter(|_| threshold < f32::MAX) {
            if self.sifting.basic_column_count.is_some()
                && self.basis.is_basic.contains(self.column_lower.len() + row)
            {
                continue;
            }
            while coverage[row] < ROW_COVERAGE {
                let candidates = self.scaled.problem.get_row(row).indices.iter();
                let best =
                    candidates.min_by(|&&a, &&b| keys[a as usize].total_cmp(&keys[b as usize]));
                let Some(&column) = best.filter(|&&column| keys[column as usize] < f32::INFINITY)
                else {
                    break;
                };
                keys[column as usize] = f32::INFINITY;
                columns.push(column);
                self.scaled.visit_column(column as usize, |row, _| {
                    coverage[row] = coverage[row].saturating_add(1)
                });
            }
        }
        columns
    }

    /// Admits the parked columns that most reduce the infeasibility that `sign * inverse_row` proves
    /// for the working set. Returns whether there were any.
    pub(super) fn admit_ray_columns(&mut self, sign: f64) -> bool {
        self.scratch.clear();
        self.inverse_row.iter().for_each(|(row, value)| self.scratch.push(row, sign * value));
        self.compute_keys(0.0);
        let mut columns = self.list_violations();
        let (keys, limit) = (&self.sifting.keys, self.get_sifting_size() / 8);
        if columns.len() > limit {
            columns.select_nth_unstable_by(limit, |&a, &b| {
                keys[a as usize].total_cmp(&keys[b as usize])
            });
            columns.truncate(limit);
        }
        self.install_columns(&mut columns, false);
        self.sifting.violation_round_count += 1;
        !columns.is_empty()
    }
}
