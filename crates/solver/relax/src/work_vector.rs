//! Dense vectors that also list their nonzeros.

use crate::kernels::{INDEX_PADDING, list_nonzeros};

/// Computed entries of smaller magnitude are rounding noise, and are dropped.
pub const DROP_TOLERANCE: f64 = 1e-14;

/// Stands for an entry that cancelled, so that its index is not listed twice.
const CANCELLED: f64 = 1e-100;

/// Invariant: `indices[..count]` lists each nonzero of `values` once. Both arrays extend beyond the
/// dimension: the value there stays 0, and branch-free appends may write the indices.
#[derive(Clone, Debug, Default)]
pub struct WorkVector {
    pub values: Vec<f64>,
    pub indices: Vec<u32>,
    pub count: usize,
}

impl WorkVector {
    pub fn new(dimension: usize) -> Self {
        Self {
            values: vec![0.0; dimension + 1],
            indices: vec![0; dimension + INDEX_PADDING],
            count: 0,
        }
    }

    /// Returns whether a vectorized pass over all entries beats a pass over the nonzeros.
    #[inline]
    pub fn is_dense(&self) -> bool {
        self.count * 8 > self.values.len()
    }

    pub fn clear(&mut self) {
        if self.is_dense() {
            self.values.fill(0.0);
        } else {
            self.indices[..self.count].iter().for_each(|&index| self.values[index as usize] = 0.0);
        }
        self.count = 0;
    }

    #[inline]
    pub fn add(&mut self, index: usize, value: f64) {
        let previous = self.values[index];
        self.indices[self.count] = index as u32;
        self.count += usize::from(previous == 0.0);
        let sum = previous + value;
        self.values[index] = if sum == 0.0 { CANCELLED } else { sum };
    }

    /// Sets an entry that is 0, without a branch on `value`.
    #[inline]
    pub fn push(&mut self, index: usize, value: f64) {
        let is_nonzero = value.abs() > DROP_TOLERANCE;
        self.indices[self.count] = index as u32;
        self.count += usize::from(is_nonzero);
        self.values[index] = f64::from_bits(value.to_bits() & u64::from(is_nonzero).wrapping_neg());
    }

    /// Rebuilds the list after direct writes to `values[..end]`. The later values are 0.
    pub fn list_nonzeros(&mut self, end: usize) {
        self.count = list_nonzeros(&mut self.values[..end], &mut self.indices);
    }

    /// Follows direct writes to `values`, for a reader that does not iterate.
    pub fn discard_list(&mut self) {
        self.count = self.values.len();
    }

    /// Iterates over `(index, value)` of the nonzeros.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (usize, f64)> + '_ {
        self.indices[..self.count]
            .iter()
            .map(|&index| (index as usize, self.values[index as usize]))
    }
}
