//! Sparse LU factorization of a basis, with append-only Forrest-Tomlin updates.
//!
//! Update `k` retires the pivot of the leaving column and appends pivot `dimension + k`. A retired
//! pivot has inverse 0, so entries in its row and column need no deletion. L and U are therefore
//! immutable and shared, and a saved state copies only the updates.

mod bitmap_kernel;
mod elimination;
mod markowitz;
mod sweep;
mod vector_list;

use std::sync::Arc;

use self::elimination::{Elimination, Factors};
use self::sweep::Sweep;
pub use self::vector_list::VectorList;
use crate::kernels::vectorized;
use crate::work_vector::WorkVector;

/// Bounds the growth of rounding error.
const UPDATE_LIMIT: usize = 200;

/// The most right-hand sides of one solve.
const LANE_LIMIT: usize = 4;

/// Solves track nonzeros while the expected density of the result is below this.
const SPARSE_DENSITY_LIMIT: f64 = 0.12;

/// The result of the last factorization.
#[derive(Clone, Debug, Default)]
pub struct Triangles {
    pub factors: Factors,
    pub lower_rows: VectorList,
    pub upper_columns: VectorList,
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

    #[inline(always)]
    fn solve_columns<const N: usize, const IS_SPARSE: bool>(
        &self,
        mut sweep: Sweep<N, IS_SPARSE>,
        vectors: &mut [&mut WorkVector],
        spike: Option<&mut WorkVector>,
    ) {
        let (triangles, dimension) = (&*self.triangles, self.position_to_pivot.len());
        let row_to_pivot = triangles.factors.row_to_pivot.as_slice();
        for (lane, vector) in vectors.iter_mut().enumerate().take(N) {
            for (row, value) in vector.iter() {
                let pivot = row_to_pivot[row] as usize;
                sweep.values[pivot][lane] = value;
                sweep.mark(pivot);
            }
            if IS_SPARSE {
                vector.clear();
            }
        }
        sweep.solve::<true>(&triangles.factors.lower_columns, None);
        for (number, update) in self.updates.iter().enumerate() {
            let retired = sweep.take(update.retired_pivot as usize);
            let value = sweep.subtract_dot(retired, self.row_etas.get_vector(number));
            sweep.set(dimension + number, value);
        }
        if let Some(spike) = spike {
            sweep.copy_first_lane(self.inverse_pivots.len(), spike);
        }
        for number in (0..self.updates.len()).rev() {
            let pivot = dimension + number;
            sweep.eliminate(pivot, self.inverse_pivots[pivot], self.spikes.get_vector(number));
        }
        sweep.solve::<false>(&triangles.upper_columns, Some(&self.inverse_pivots));
        // A later update of one position overwrites the 0 of its retired pivot.
        for (number, update) in self.updates.iter().enumerate() {
            let value = sweep.take(dimension + number);
            sweep.set(update.position as usize, value);
        }
        sweep.drain(dimension, vectors, |position| position);
    }

    /// The first half of a BTRAN. The right-hand side is 0 before `first_pivot`.
    #[inline(always)]
    fn solve_upper_transposed<const IS_SPARSE: bool>(
        &self,
        sweep: &mut Sweep<1, IS_SPARSE>,
        first_pivot: usize,
    ) {
        let dimension = self.position_to_pivot.len();
        if first_pivot < dimension {
            sweep.solve::<true>(&self.triangles.factors.upper_rows, Some(&self.inverse_pivots));
        }
        for pivot in first_pivot.max(dimension)..self.inverse_pivots.len() {
            if self.inverse_pivots[pivot] != 0.0 {
                let spike = self.spikes.get_vector(pivot - dimension);
                let [value] = sweep.subtract_dot(sweep.values[pivot], spike);
                sweep.set(pivot, [value * self.inverse_pivots[pivot]]);
            }
        }
    }

    /// The second half of a BTRAN, into `result`, which a sparse sweep needs cleared.
    #[inline(always)]
    fn solve_lower_transposed<const IS_SPARSE: bool>(
        &self,
        sweep: &mut Sweep<1, IS_SPARSE>,
        result: &mut WorkVector,
    ) {
        let dimension = self.position_to_pivot.len();
        for (number, update) in self.updates.iter().enumerate().rev() {
            let value = sweep.take(dimension + number);
            sweep.set(update.retired_pivot as usize, value);
            sweep.scatter(self.row_etas.get_vector(number), value);
        }
        sweep.solve::<false>(&self.triangles.lower_rows, None);
        let pivot_rows = &self.triangles.factors.pivot_rows[..dimension];
        sweep.drain(dimension, &mut [result], |pivot| pivot_rows[pivot] as usize);
    }
}

vectorized! {
    fn solve_columns<const N: usize>(solver: &mut BasisSolver, vectors: &mut [&mut WorkVector], is_entering: bool) {
        let (values, marks) = (solver.values.as_chunks_mut().0, solver.marks.as_mut_slice());
        let spike = is_entering.then_some(&mut solver.spike);
        if is_entering && solver.column_density < SPARSE_DENSITY_LIMIT {
            solver.factorization.solve_columns(Sweep::<N, true> { values, marks }, vectors, spike);
        } else {
            solver.factorization.solve_columns(Sweep::<N, false> { values, marks }, vectors, spike);
        }
    }
}

vectorized! {
    fn solve_row(solver: &mut BasisSolver, vector: &mut WorkVector) {
        let mut sweep = Sweep::<1, false> { values: solver.values.as_chunks_mut().0, marks: &mut [] };
        for (position, value) in vector.iter() {
            sweep.set(solver.factorization.position_to_pivot[position] as usize, [value]);
        }
        solver.factorization.solve_upper_transposed(&mut sweep, 0);
        solver.factorization.solve_lower_transposed(&mut sweep, vector);
    }
}

vectorized! {
    /// The first half stays sparse even where the result is dense, because it starts from one entry.
    fn solve_unit_row(solver: &mut BasisSolver, position: usize, result: &mut WorkVector) {
        let factorization = &solver.factorization;
        let mut sweep = Sweep::<1, true> { values: solver.values.as_chunks_mut().0, marks: &mut solver.marks };
        let pivot = factorization.position_to_pivot[position] as usize;
        sweep.set(pivot, [1.0]);
        factorization.solve_upper_transposed(&mut sweep, pivot);
        sweep.copy_first_lane(factorization.inverse_pivots.len(), &mut solver.row_eta);
        if solver.row_density < SPARSE_DENSITY_LIMIT {
            result.clear();
            factorization.solve_lower_transposed(&mut sweep, result);
        } else {
            sweep.marks.fill(0);
            let mut sweep = Sweep::<1, false> { values: sweep.values, marks: &mut [] };
            factorization.solve_lower_transposed(&mut sweep, result);
        }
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
        Self {
            values: vec![0.0; LANE_LIMIT * (dimension + UPDATE_LIMIT)],
            marks: vec![0; (dimension + UPDATE_LIMIT).div_ceil(64)],
            spike: WorkVector::new(dimension + UPDATE_LIMIT),
            row_eta: WorkVector::new(dimension + UPDATE_LIMIT),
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
        let result = self.elimination.factorize(&mut triangles.factors, threshold);
        triangles.estimated_cycles = result.estimated_cycles;
        triangles.lower_rows.assign_transpose(&triangles.factors.lower_columns, dimension);
        triangles.upper_columns.assign_transpose(&triangles.factors.upper_rows, dimension);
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

    pub fn get_row_density(&self) -> f64 {
        self.row_density
    }

    pub fn has_updates(&self) -> bool {
        !self.factorization.updates.is_empty()
    }

    /// Returns whether the updates have cost `cost_factor` factorizations, or allow no further one.
    pub fn is_refactorization_due(&self, cost_factor: usize) -> bool {
        let factorization = &self.factorization;
        factorization.updates.len() >= UPDATE_LIMIT
            || factorization.update_cycles > cost_factor * factorization.triangles.estimated_cycles
    }

    /// Solves `B x = vector` in place (FTRAN).
    pub fn solve_column(&mut self, vector: &mut WorkVector) {
        solve_columns::<1>(self, &mut [vector], false);
    }

    /// Solves `B x = vector` for each of `vectors`. The first is the entering column.
    pub fn solve_entering_columns(&mut self, vectors: &mut [&mut WorkVector]) {
        match vectors.len() {
            1 => solve_columns::<1>(self, vectors, true),
            2 => solve_columns::<2>(self, vectors, true),
            _ => solve_columns::<LANE_LIMIT>(self, vectors, true),
        }
        let densest = vectors.iter().max_by_key(|vector| vector.count);
        densest.inspect(|vector| update_density(&mut self.column_density, vector));
    }

    /// Solves `B^T y = vector` in place (BTRAN).
    pub fn solve_row(&mut self, vector: &mut WorkVector) {
        solve_row(self, vector);
    }

    /// Sets `vector` to row `position` of the inverse.
    pub fn solve_leaving_row(&mut self, position: usize, vector: &mut WorkVector) {
        solve_unit_row(self, position, vector);
        update_density(&mut self.row_density, vector);
    }

    /// Replaces the column at `position`, after [`Self::solve_leaving_row`] for it and
    /// [`Self::solve_entering_columns`], whose result has `pivot_value` there.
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

fn update_density(density: &mut f64, vector: &WorkVector) {
    *density += 0.1 * (vector.count as f64 / vector.values.len() as f64 - *density);
}
