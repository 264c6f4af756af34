//! FTRAN and BTRAN: the sweeps over the factors and their updates.

use super::sweep::Sweep;
use super::{BasisSolver, Factorization, VectorList};
use crate::kernels::vectorized;
use crate::work_vector::WorkVector;

impl Factorization {
    /// The first half of an FTRAN, with L and the row etas.
    #[inline(always)]
    pub(super) fn solve_lower<const N: usize>(
        &self,
        sweep: &mut Sweep<N>,
        vectors: &[&mut WorkVector],
    ) {
        let (factors, dimension) = (&self.triangles.factors, self.position_to_pivot.len());
        let row_to_pivot = factors.row_to_pivot.as_slice();
        for (lane, vector) in vectors.iter().enumerate().take(N) {
            for (row, value) in vector.iter() {
                let pivot = row_to_pivot[row] as usize;
                sweep.values[pivot][lane] = value;
                sweep.mark(pivot);
            }
        }
        sweep.solve::<true>(&factors.lower_columns, None);
        for (number, update) in self.updates.iter().enumerate() {
            let retired = sweep.take(update.retired_pivot as usize);
            let value = sweep.subtract_dot(retired, self.row_etas.get_vector(number));
            sweep.set_and_mark_nonzero(dimension + number, value);
        }
    }

    /// The second half of an FTRAN, with the spikes and `upper_columns`. The result is by pivot.
    #[inline(always)]
    fn solve_upper<const N: usize>(&self, sweep: &mut Sweep<N>, upper_columns: &VectorList) {
        for number in (0..self.updates.len()).rev() {
            let pivot = self.position_to_pivot.len() + number;
            sweep.eliminate(pivot, self.inverse_pivots[pivot], self.spikes.get_vector(number));
        }
        sweep.solve::<false>(upper_columns, Some(&self.inverse_pivots));
    }

    /// The first half of a BTRAN. The right-hand side is 0 before `first_pivot`.
    #[inline(always)]
    fn solve_upper_transposed(&self, sweep: &mut Sweep<1>, first_pivot: usize) {
        let dimension = self.position_to_pivot.len();
        if first_pivot < dimension {
            sweep.solve::<true>(&self.triangles.factors.upper_rows, Some(&self.inverse_pivots));
        }
        for pivot in first_pivot.max(dimension)..self.inverse_pivots.len() {
            if self.inverse_pivots[pivot] != 0.0 {
                let spike = self.spikes.get_vector(pivot - dimension);
                let [value] = sweep.subtract_dot(sweep.values[pivot], spike);
                sweep.set_and_mark_nonzero(pivot, [value * self.inverse_pivots[pivot]]);
            }
        }
    }

    /// The second half of a BTRAN, into `result`.
    #[inline(always)]
    fn solve_lower_transposed(&self, sweep: &mut Sweep<1>, result: &mut WorkVector) {
        let dimension = self.position_to_pivot.len();
        for (number, update) in self.updates.iter().enumerate().rev() {
            let value = sweep.take(dimension + number);
            sweep.set_and_mark_nonzero(update.retired_pivot as usize, value);
            sweep.scatter(self.row_etas.get_vector(number), value);
        }
        sweep.solve::<false>(&self.triangles.lower_rows, None);
        sweep.drain_rows(&self.triangles.factors, result);
    }
}

vectorized! {
    /// `listed_count` is that of [`Sweep::drain`].
    pub(super) fn solve_columns<const N: usize>(
        solver: &mut BasisSolver,
        vectors: &mut [&mut WorkVector],
        listed_count: usize,
        nonzero_limit: usize,
        is_entering: bool,
    ) {
        let (factorization, dimension) = (&solver.factorization, solver.factorization.position_to_pivot.len());
        let mut sweep = Sweep::<N>::new(&mut solver.values, &mut solver.marks, nonzero_limit);
        factorization.solve_lower(&mut sweep, vectors);
        if is_entering {
            sweep.copy_first_lane(factorization.inverse_pivots.len(), &mut solver.spike);
        }
        factorization.solve_upper(&mut sweep, &factorization.triangles.upper_columns);
        // A later update of one position overwrites the 0 of its retired pivot.
        for (number, update) in factorization.updates.iter().enumerate() {
            let value = sweep.take(dimension + number);
            sweep.set_and_mark_nonzero(update.position as usize, value);
        }
        sweep.drain(dimension, vectors, listed_count);
    }
}

vectorized! {
    pub(super) fn solve_dense_column(solver: &mut BasisSolver, right_side: &[f64], result: &mut [f64]) {
        let factorization = &solver.factorization;
        let mut sweep = Sweep::<1>::new(&mut solver.values, &mut solver.marks, 0);
        for (value, &row) in sweep.values.iter_mut().zip(&factorization.triangles.factors.pivot_rows) {
            *value = [right_side[row as usize]];
        }
        factorization.solve_lower(&mut sweep, &[]);
        factorization.solve_upper(&mut sweep, &factorization.triangles.upper_columns);
        result.copy_from_slice(sweep.values[..result.len()].as_flattened());
        // A later update of one position overwrites the 0 of its retired pivot.
        for (update, &[value]) in factorization.updates.iter().zip(&sweep.values[result.len()..]) {
            result[update.position as usize] = value;
        }
        sweep.clear(factorization.inverse_pivots.len());
    }
}

vectorized! {
    pub(super) fn solve_column_batch<const N: usize>(factorization: &Factorization, vectors: &mut [[f64; N]]) {
        let pivot_rows = factorization.triangles.factors.pivot_rows.iter();
        let mut values = Vec::with_capacity(factorization.inverse_pivots.len());
        values.extend(pivot_rows.map(|&row| vectors[row as usize]));
        values.resize(factorization.inverse_pivots.len(), [0.0; N]);
        let mut sweep = Sweep::<N>::new(values.as_flattened_mut(), &mut [], 0);
        factorization.solve_lower(&mut sweep, &[]);
        factorization.solve_upper(&mut sweep, &factorization.triangles.upper_columns);
        vectors.copy_from_slice(&values[..vectors.len()]);
        // A later update of one position overwrites the 0 of its retired pivot.
        for (update, &value) in factorization.updates.iter().zip(&values[vectors.len()..]) {
            vectors[update.position as usize] = value;
        }
    }
}

vectorized! {
    /// An FTRAN whose result is correct only at the nonzeros of `pattern`.
    pub(super) fn solve_column_at(solver: &mut BasisSolver, vector: &mut WorkVector, pattern: &WorkVector, nonzero_limit: usize) {
        let (factorization, triangles) = (&solver.factorization, &*solver.factorization.triangles);
        let mut sweep = Sweep::<1>::new(&mut solver.values, &mut solver.marks, nonzero_limit);
        factorization.solve_lower(&mut sweep, &[vector]);
        let copy_inner_rows = || triangles.upper_columns.copy_from_index(triangles.leaf_count);
        factorization.solve_upper(&mut sweep, triangles.inner_upper_columns.get_or_init(copy_inner_rows));
        vector.clear();
        for (position, _) in pattern.iter() {
            let pivot = factorization.position_to_pivot[position] as usize;
            let mut value = sweep.values[pivot];
            if pivot < triangles.leaf_count {
                value = sweep.subtract_dot(value, triangles.factors.upper_rows.get_vector(pivot));
                value[0] *= factorization.inverse_pivots[pivot];
            }
            vector.push(position, value[0]);
        }
        sweep.clear(factorization.inverse_pivots.len());
    }
}

vectorized! {
    pub(super) fn solve_row(solver: &mut BasisSolver, vector: &mut WorkVector) {
        let mut sweep = Sweep::<1>::new(&mut solver.values, &mut solver.marks, 0);
        for (&pivot, &value) in solver.factorization.position_to_pivot.iter().zip(&vector.values) {
            sweep.values[pivot as usize] = [value];
        }
        solver.factorization.solve_upper_transposed(&mut sweep, 0);
        solver.factorization.solve_lower_transposed(&mut sweep, vector);
    }
}

vectorized! {
    /// The first half stays sparse even where the result is dense, because it starts from one entry.
    pub(super) fn solve_unit_row(solver: &mut BasisSolver, position: usize, result: Option<&mut WorkVector>, nonzero_limit: usize) {
        let factorization = &solver.factorization;
        let mut sweep = Sweep::<1>::new(&mut solver.values, &mut solver.marks, usize::MAX);
        let pivot = factorization.position_to_pivot[position] as usize;
        sweep.set(pivot, [1.0]);
        factorization.solve_upper_transposed(&mut sweep, pivot);
        sweep.copy_first_lane(factorization.inverse_pivots.len(), &mut solver.row_eta);
        let Some(result) = result else { return sweep.clear(factorization.inverse_pivots.len()) };
        sweep.limit_nonzeros(nonzero_limit);
        factorization.solve_lower_transposed(&mut sweep, result);
    }
}
