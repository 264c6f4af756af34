//! Triangular sweeps over `N` right-hand sides at once.
//!
//! The factors are stored in pivot order, so a bitmap of the nonzeros gives the topological order
//! that other hypersparse solvers find by depth-first search.

use super::vector_list::{Entry, VectorList};
use crate::work_vector::DROP_TOLERANCE;

/// Interleaved right-hand sides. With `IS_SPARSE`, `marks` has a bit for each nonzero.
pub struct Sweep<'a, const N: usize, const IS_SPARSE: bool> {
    pub values: &'a mut [[f64; N]],
    pub marks: &'a mut [u64],
}

#[inline(always)]
pub fn is_significant<const N: usize>(value: [f64; N]) -> bool {
    value.iter().map(|lane| lane.abs()).sum::<f64>() > DROP_TOLERANCE
}

impl<const N: usize, const IS_SPARSE: bool> Sweep<'_, N, IS_SPARSE> {
    #[inline(always)]
    pub fn mark(&mut self, index: usize) {
        if IS_SPARSE {
            self.marks[index / 64] |= 1 << (index % 64);
        }
    }

    #[inline(always)]
    pub fn set(&mut self, index: usize, value: [f64; N]) {
        self.values[index] = value;
        self.mark(index);
    }

    #[inline(always)]
    pub fn take(&mut self, index: usize) -> [f64; N] {
        std::mem::replace(&mut self.values[index], [0.0; N])
    }

    /// Subtracts `factor` times `entries`.
    #[inline(always)]
    pub fn scatter(&mut self, entries: &[Entry], factor: [f64; N]) {
        for &Entry { index, value } in entries {
            let target = &mut self.values[index as usize];
            *target = std::array::from_fn(|lane| target[lane] - value * factor[lane]);
            self.mark(index as usize);
        }
    }

    /// Returns `initial` minus the dot product with `entries`.
    #[inline(always)]
    pub fn subtract_dot(&self, initial: [f64; N], entries: &[Entry]) -> [f64; N] {
        let subtract = |sum: [f64; N], &Entry { index, value }: &Entry| -> [f64; N] {
            let source = self.values[index as usize];
            std::array::from_fn(|lane| sum[lane] - value * source[lane])
        };
        let (pairs, remainder) = entries.as_chunks::<2>();
        let (mut even, mut odd) = (remainder.iter().fold(initial, subtract), [0.0; N]);
        for [first, second] in pairs {
            (even, odd) = (subtract(even, first), subtract(odd, second));
        }
        std::array::from_fn(|lane| even[lane] + odd[lane])
    }

    /// Multiplies element `index` by `inverse_pivot`, and eliminates it from the others.
    #[inline(always)]
    pub fn eliminate(&mut self, index: usize, inverse_pivot: f64, entries: &[Entry]) {
        let value = self.values[index].map(|lane| lane * inverse_pivot);
        self.values[index] = value;
        if is_significant(value) {
            self.scatter(entries, value);
        }
    }

    /// Calls `visit` on each index below `end` that may be nonzero, in ascending order. `visit` may
    /// create nonzeros at higher indices.
    #[inline(always)]
    pub fn visit_ascending(&mut self, end: usize, mut visit: impl FnMut(&mut Self, usize)) {
        if !IS_SPARSE {
            return (0..end).for_each(|index| visit(self, index));
        }
        for word in 0..end.div_ceil(64) {
            let mut pending = self.marks[word];
            while pending != 0 {
                let bit = pending.trailing_zeros();
                let index = word * 64 + bit as usize;
                if index >= end {
                    return;
                }
                visit(self, index);
                pending = self.marks[word] & (!1 << bit);
            }
        }
    }

    /// As [`Self::visit_ascending`], in descending order.
    #[inline(always)]
    pub fn visit_descending(&mut self, end: usize, mut visit: impl FnMut(&mut Self, usize)) {
        if !IS_SPARSE {
            return (0..end).rev().for_each(|index| visit(self, index));
        }
        for word in (0..end.div_ceil(64)).rev() {
            let mut pending = self.marks[word] & (u64::MAX >> (word * 64 + 64).saturating_sub(end));
            while pending != 0 {
                let bit = pending.ilog2();
                visit(self, word * 64 + bit as usize);
                pending = self.marks[word] & ((1 << bit) - 1);
            }
        }
    }

    /// Solves with a unit triangular matrix. `nonempty` lists its nonempty `vectors`, ascending.
    #[inline(always)]
    pub fn solve_unit<const IS_ASCENDING: bool>(&mut self, vectors: &VectorList, nonempty: &[u32]) {
        let visit = |sweep: &mut Self, index: usize| {
            let value = sweep.values[index];
            if is_significant(value) {
                sweep.scatter(vectors.get_vector(index), value);
            }
        };
        match (IS_SPARSE, IS_ASCENDING) {
            (true, true) => self.visit_ascending(vectors.vector_count(), visit),
            (true, false) => self.visit_descending(vectors.vector_count(), visit),
            (false, true) => nonempty.iter().for_each(|&index| visit(self, index as usize)),
            (false, false) => nonempty.iter().rev().for_each(|&index| visit(self, index as usize)),
        }
    }

    /// Writes the nonzeros of the first right-hand side below `end` to the front of `entries`, and
    /// returns their count.
    #[inline(always)]
    pub fn copy_first_lane(&mut self, end: usize, entries: &mut Vec<Entry>) -> usize {
        entries.resize(entries.len().max(end + 1), Entry::default());
        let mut count = 0;
        self.visit_ascending(end, |sweep, index| {
            let value = sweep.values[index][0];
            entries[count] = Entry { index: index as u32, value };
            count += usize::from(value.abs() > DROP_TOLERANCE);
        });
        count
    }

    /// Passes each element below `end` to `emit`, and leaves the storage zeroed.
    #[inline(always)]
    pub fn drain(&mut self, end: usize, mut emit: impl FnMut(usize, [f64; N])) {
        self.visit_ascending(end, |sweep, index| emit(index, sweep.take(index)));
        if IS_SPARSE {
            self.marks.fill(0);
        }
    }
}
