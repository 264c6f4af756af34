//! Sparse LU factorization of a basis, with append-only Forrest-Tomlin updates.
//!
//! Update `k` retires the pivot of the leaving column and appends pivot `dimension + k`. A retired
//! pivot has inverse 0, so entries in its row and column need no deletion. L and U are therefore
//! immutable and shared, and a saved state copies only the updates.

mod bitmap_kernel;
mod elimination;
mod interruption;
mod markowitz;
mod solves;
mod sweep;
mod vector_list;

use std::sync::{Arc, OnceLock};

use self::elimination::{Elimination, Factors};
pub(crate) use self::interruption::is_factorization_stopped;
pub use self::interruption::{run_with_factorization_stop, set_factorization_stop};
use self::solves::{
    solve_column_at, solve_column_batch, solve_columns, solve_dense_column, solve_row,
    solve_unit_row,
};
use self::sweep::{MARK_GROUP_SIZE, Sweep};
pub use self::vector_list::VectorList;
use crate::work_vector::WorkVector;

/// The smallest pivot of a basis.
const SINGULARITY_TOLERANCE: f64 = 1e-10;

/// Bounds the growth of rounding error.
fn get_update_limit(dimension: usize) -> usize {
    (dimension / 25).clamp(200, 2000)
}

/// The most right-hand sides of one solve.
const LANE_LIMIT: usize = 4;

/// `(density, share)`: after results below that mean density, a sweep stays sparse up to that share of
/// nonzeros. After denser ones it starts dense.
const NONZERO_LIMITS: [(f64, f64); 2] = [(0.08, 0.15), (0.35, 0.03)];

/// That share for the steepest-edge products, whose dense sweep skips the logicals.
const PRODUCT_NONZERO_SHARE: f64 = 0.02;

/// Above this mean density, the entering column and the steepest-edge products share one sweep.
const SHARED_SWEEP_DENSITY: f64 = 0.2;

/// The result of the last factorization.
#[derive(Clone, Debug, Default)]
pub struct Triangles {
    pub factors: Factors,
    pub lower_rows: VectorList,
    pub upper_columns: VectorList,
    /// This many first pivots, those of the logicals, have an empty column in U. No other element of a
    /// solution depends on theirs.
    leaf_count: usize,
    /// `upper_columns` without the rows of those pivots.
    inner_upper_columns: OnceLock<VectorList>,
    estimated_cycles: usize,
}

#[derive(Clone, Copy, Debug)]
struct Update {
    retired_pivot: u32,
    position: u32,
}

/// The factorization of one basis.
#[derive(Clone, Debug, Default)]
pub struct Factorization {
    triangles: Arc<Triangles>,
    inverse_pivots: Vec<f64>,
    position_to_pivot: Vec<u32>,
    updates: Vec<Update>,
    /// The column of U that each update appended.
    spikes: VectorList,
    /// The multipliers that eliminated the row of each retired pivot.
    row_etas: VectorList,
    /// The estimated cycles that solves have spent on the updates.
    update_cycles: usize,
}

impl Factorization {
    pub fn get_triangles(&self) -> &Triangles {
        &self.triangles
    }

    /// Returns the entries of L and U, without the updates.
    pub fn count_entries(&self) -> usize {
        self.triangles.lower_rows.entries.len() + self.triangles.upper_columns.entries.len()
    }

    /// Copies `source` without allocating.
    pub fn assign(&mut self, source: &Self) {
        self.triangles.clone_from(&source.triangles);
        self.inverse_pivots.clone_from(&source.inverse_pivots);
        self.position_to_pivot.clone_from(&source.position_to_pivot);
        self.updates.clone_from(&source.updates);
        self.spikes.clone_from(&source.spikes);
        self.row_etas.clone_from(&source.row_etas);
        self.update_cycles = source.update_cycles;
    }
}

/// How a factorization changed the basis.
pub struct BasisChange<'a> {
    /// `(old position, row)` for each dependent column that the logical of `row` replaced.
    pub replacements: Vec<(usize, usize)>,
    /// The old position of each new position.
    pub old_positions: &'a [u32],
}

/// A factorization with the storage that its operations need.
#[derive(Clone, Debug, Default)]
pub struct BasisSolver {
    pub factorization: Factorization,
    elimination: Elimination,
    /// All zero between solves, as are `marks`.
    values: Vec<f64>,
    marks: Vec<u64>,
    /// The intermediate results of the last solves that the next update needs.
    spike: WorkVector,
    row_eta: WorkVector,
    column_density: f64,
    row_density: f64,
}

impl BasisSolver {
    pub fn new(dimension: usize) -> Self {
        let pivot_count = dimension + get_update_limit(dimension);
        Self {
            values: vec![0.0; LANE_LIMIT * pivot_count],
            marks: vec![0; pivot_count.div_ceil(64).next_multiple_of(MARK_GROUP_SIZE)],
            spike: WorkVector::new(pivot_count),
            row_eta: WorkVector::new(pivot_count),
            ..Self::default()
        }
    }

    /// Factorizes the columns that `fill_columns` appends, and reorders the basis positions.
    pub fn factorize(
        &mut self,
        threshold: f64,
        fill_columns: impl FnOnce(&mut VectorList),
    ) -> BasisChange<'_> {
        self.elimination.columns.clear();
        fill_columns(&mut self.elimination.columns);
        let dimension = self.elimination.columns.get_vector_count();
        let factorization = &mut self.factorization;
        if Arc::get_mut(&mut factorization.triangles).is_none() {
            factorization.triangles = Arc::default();
        }
        let triangles = Arc::make_mut(&mut factorization.triangles);
        triangles.factors.singularity_tolerance = SINGULARITY_TOLERANCE;
        let result = self.elimination.factorize(&mut triangles.factors, threshold);
        triangles.estimated_cycles = result.estimated_cycles;
        triangles.lower_rows.assign_transpose(&triangles.factors.lower_columns, dimension);
        triangles.upper_columns.assign_transpose(&triangles.factors.upper_rows, dimension);
        triangles.leaf_count = triangles
            .upper_columns
            .entries
            .first()
            .map_or(dimension, |entry| entry.vector as usize);
        triangles.inner_upper_columns.take();
        factorization.inverse_pivots.clone_from(&triangles.factors.inverse_pivots);
        factorization.position_to_pivot.clear();
        factorization.position_to_pivot.extend(0..dimension as u32);
        factorization.updates.clear();
        factorization.spikes.clear();
        factorization.row_etas.clear();
        factorization.update_cycles = 0;
        BasisChange {
            replacements: result.replacements,
            old_positions: &triangles.factors.pivot_columns,
        }
    }

    /// Starts from the densities that `other` has observed on a similar matrix.
    pub fn inherit_densities(&mut self, other: &Self) {
        (self.row_density, self.column_density) = (other.row_density, other.column_density);
    }

    pub fn get_row_density(&self) -> f64 {
        self.row_density
    }

    pub fn get_factorization_cycles(&self) -> usize {
        self.factorization.triangles.estimated_cycles
    }

    /// Returns the estimated cycles for the solves of a pivot, at the recent densities.
    pub fn estimate_solve_cycles(&self) -> f64 {
        let Factorization { spikes, row_etas, inverse_pivots, .. } = &self.factorization;
        let entry_count = self.factorization.count_entries();
        let dense_share = (3.0 * (self.row_density + self.column_density)).min(1.0);
        let sparse_cycles =
            3000 + inverse_pivots.len() / 2 + 6 * (spikes.entries.len() + row_etas.entries.len());
        sparse_cycles as f64 + dense_share * (6 * entry_count + 10 * inverse_pivots.len()) as f64
    }

    pub fn has_updates(&self) -> bool {
        !self.factorization.updates.is_empty()
    }

    /// Returns whether the updates have cost `cost_factor` factorizations, or allow no further one.
    pub fn is_refactorization_due(&self, cost_factor: usize) -> bool {
        let factorization = &self.factorization;
        factorization.updates.len() >= get_update_limit(factorization.position_to_pivot.len())
            || factorization.update_cycles > cost_factor * factorization.triangles.estimated_cycles
    }

    /// Solves `B result = right_side`, without lists of nonzeros.
    pub fn solve_dense_column(&mut self, right_side: &[f64], result: &mut [f64]) {
        solve_dense_column(self, right_side, result);
    }

    /// Solves `B x = vectors` in place, for `N` dense right-hand sides.
    pub fn solve_column_batch<const N: usize>(&self, vectors: &mut [[f64; N]]) {
        solve_column_batch(&self.factorization, vectors);
    }

    /// Returns the `nonzero_limit` of a sweep whose recent results had the mean `density`.
    fn get_nonzero_limit(&self, density: f64) -> usize {
        let share =
            NONZERO_LIMITS.iter().find(|limit| density < limit.0).map_or(0.0, |limit| limit.1);
        (share * self.factorization.position_to_pivot.len() as f64) as usize
    }

    /// Solves `B x = column` in place, for the column that enters the basis next.
    pub fn solve_entering_column(&mut self, column: &mut WorkVector) {
        solve_columns::<1>(
            self,
            &mut [column],
            1,
            self.get_nonzero_limit(self.column_density),
            true,
        );
        update_density(&mut self.column_density, column);
    }

    /// The FTRANs of a dual pivot. `products` becomes correct only at the nonzeros of the entering
    /// `column`, and lists none. It is far denser, so only a dense `column` shares its sweep.
    pub fn solve_pivot_columns(
        &mut self,
        column: &mut WorkVector,
        flips: Option<&mut WorkVector>,
        products: &mut WorkVector,
    ) {
        let (is_shared, limit) = (
            self.column_density > SHARED_SWEEP_DENSITY,
            self.get_nonzero_limit(self.column_density),
        );
        match (flips, is_shared) {
            (None, true) => solve_columns::<2>(self, &mut [column, products], 1, 0, true),
            (Some(flips), true) => {
                solve_columns::<LANE_LIMIT>(self, &mut [column, flips, products], 2, 0, true)
            }
            (None, false) => solve_columns::<1>(self, &mut [column], 1, limit, true),
            (Some(flips), false) => solve_columns::<2>(self, &mut [column, flips], 2, limit, true),
        }
        update_density(&mut self.column_density, column);
        if is_shared {
            return;
        }
        if column.is_dense() {
            solve_columns::<1>(self, &mut [products], 0, 0, false);
        } else {
            let limit = (PRODUCT_NONZERO_SHARE * column.values.len() as f64) as usize;
            solve_column_at(self, products, column, limit.saturating_sub(2 * products.count));
        }
    }

    /// Solves `B^T y = vector` in place (BTRAN). The input needs no list of nonzeros.
    pub fn solve_row(&mut self, vector: &mut WorkVector) {
        solve_row(self, vector);
    }

    /// Sets `vector` to row `position` of the inverse.
    pub fn solve_leaving_row(&mut self, position: usize, vector: &mut WorkVector) {
        solve_unit_row(self, position, Some(vector), self.get_nonzero_limit(self.row_density));
        update_density(&mut self.row_density, vector);
    }

    /// The part of [`Self::solve_leaving_row`] that an update needs.
    pub fn compute_row_eta(&mut self, position: usize) {
        solve_unit_row(self, position, None, 0);
    }

    /// The part of [`Self::solve_entering_column`] that an update needs.
    pub fn compute_spike(&mut self, column: &mut WorkVector) {
        let pivot_count = self.factorization.inverse_pivots.len();
        let mut sweep = Sweep::<1>::new(&mut self.values, &mut self.marks, usize::MAX);
        self.factorization.solve_lower(&mut sweep, &[column]);
        sweep.copy_first_lane(pivot_count, &mut self.spike);
        sweep.clear(pivot_count);
    }

    /// Replaces the column at `position`, after [`Self::solve_leaving_row`] for it and
    /// [`Self::solve_entering_column`], whose result has `pivot_value` there.
    pub fn replace_column(&mut self, position: usize, pivot_value: f64) {
        let factorization = &mut self.factorization;
        let new_pivot = factorization.inverse_pivots.len() as u32;
        let retired_pivot =
            std::mem::replace(&mut factorization.position_to_pivot[position], new_pivot);
        let inverse = std::mem::take(&mut factorization.inverse_pivots[retired_pivot as usize]);
        factorization.inverse_pivots.push(inverse / pivot_value);
        factorization.updates.push(Update { retired_pivot, position: position as u32 });
        for (list, partial, factor) in [
            (&mut factorization.spikes, &self.spike, 1.0),
            (&mut factorization.row_etas, &self.row_eta, -1.0 / inverse),
        ] {
            for (index, value) in partial.iter().filter(|entry| entry.0 != retired_pivot as usize) {
                list.push_entry(index, factor * value);
            }
            list.finish_vector();
        }
        let entry_count = factorization.spikes.entries.len() + factorization.row_etas.entries.len();
        factorization.update_cycles += 3 * entry_count + 50 * factorization.updates.len();
    }
}

/// Returns `(row, column)` of the pivots of a largest nonsingular submatrix of `columns`, which have
/// `row_count` rows. No pivot is below `smallest_pivot`. Returns `None` if that exceeds `cycle_limit`.
pub fn select_independent_columns(
    mut columns: VectorList,
    row_count: usize,
    smallest_pivot: f64,
    cycle_limit: usize,
) -> Option<Vec<(u32, u32)>> {
    (columns.get_vector_count()..row_count).for_each(|_| columns.finish_vector());
    let mut elimination = Elimination::default();
    elimination.columns = columns;
    let mut factors = Factors {
        singularity_tolerance: smallest_pivot,
        cycle_limit: Some(cycle_limit),
        ..Factors::default()
    };
    let result = elimination.factorize(&mut factors, 0.3);
    factors.pivot_rows.truncate(factors.pivot_rows.len() - result.replacements.len());
    let pivots = factors.pivot_rows.into_iter().zip(factors.pivot_columns);
    (result.estimated_cycles <= cycle_limit).then(|| pivots.collect())
}

fn update_density(density: &mut f64, vector: &WorkVector) {
    *density += 0.1 * (vector.count as f64 / vector.values.len() as f64 - *density);
}
