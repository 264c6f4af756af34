//! Triangular sweeps over `N` right-hand sides at once.
//!
//! A sparse sweep follows a bitmap of the nonzeros. The factors are stored in pivot order, so the
//! bitmap gives the topological order that other hypersparse solvers find by depth-first search.
//! A dense sweep runs over all entries of a factor in one loop, which mispredicts no branch.

use super::vector_list::{Entry, VectorList};
use crate::work_vector::{DROP_TOLERANCE, WorkVector};

/// Interleaved right-hand sides. With `IS_SPARSE`, `marks` has a bit for each nonzero.
pub struct Sweep<'a, const N: usize, const IS_SPARSE: bool> {
    pub values: &'a mut [[f64; N]],
    pub marks: &'a mut [u64],
}

#[inline(always)]
fn is_significant<const N: usize>(value: [f64; N]) -> bool {
    value.iter().map(|lane| lane.abs()).sum::<f64>() > DROP_TOLERANCE
}

#[inline(always)]
fn subtract_multiple<const N: usize>(
    mut target: [f64; N],
    factor: f64,
    source: [f64; N],
) -> [f64; N] {
    for lane in 0..N {
        target[lane] -= factor * source[lane];
    }
    target
}

#[inline(always)]
fn scale<const N: usize>(mut value: [f64; N], factor: f64) -> [f64; N] {
    for lane in &mut value {
        *lane *= factor;
    }
    value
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
        if is_significant(factor) {
            for entry in entries {
                let index = entry.index as usize;
                self.set(index, subtract_multiple(self.values[index], entry.value, factor));
            }
        }
    }

    /// Returns `initial` minus the dot product with `entries`.
    #[inline(always)]
    pub fn subtract_dot(&self, initial: [f64; N], entries: &[Entry]) -> [f64; N] {
        let (pairs, remainder) = entries.as_chunks::<2>();
        let (mut even, mut odd) = (initial, [0.0; N]);
        for entry in remainder {
            odd = subtract_multiple(odd, entry.value, self.values[entry.index as usize]);
        }
        for [first, second] in pairs {
            even = subtract_multiple(even, first.value, self.values[first.index as usize]);
            odd = subtract_multiple(odd, second.value, self.values[second.index as usize]);
        }
        subtract_multiple(even, -1.0, odd)
    }

    /// Multiplies element `index` by `inverse_pivot`, and eliminates it from the others.
    #[inline(always)]
    pub fn eliminate(&mut self, index: usize, inverse_pivot: f64, entries: &[Entry]) {
        let value = scale(self.values[index], inverse_pivot);
        self.values[index] = value;
        self.scatter(entries, value);
    }

    /// Calls `visit` on each marked index below `end`. `visit` may mark indices that come later.
    #[inline(always)]
    fn visit_marked<const IS_ASCENDING: bool>(
        &mut self,
        end: usize,
        mut visit: impl FnMut(&mut Self, usize),
    ) {
        let word_count = end.div_ceil(64);
        for step in 0..word_count {
            let word = if IS_ASCENDING { step } else { word_count - 1 - step };
            let range_mask = u64::MAX >> (word * 64 + 64).saturating_sub(end);
            let mut pending = self.marks[word] & range_mask;
            while pending != 0 {
                let bit = if IS_ASCENDING { pending.trailing_zeros() } else { pending.ilog2() };
                visit(self, word * 64 + bit as usize);
                let later_mask =
                    if IS_ASCENDING { (!1 << bit) & range_mask } else { (1 << bit) - 1 };
                pending = self.marks[word] & later_mask;
            }
        }
    }

    /// Solves with a triangular matrix: `vectors` beside a diagonal of ones, or of the reciprocals
    /// of `inverse_pivots`.
    #[inline(always)]
    pub fn solve<const IS_ASCENDING: bool>(
        &mut self,
        vectors: &VectorList,
        inverse_pivots: Option<&[f64]>,
    ) {
        let dimension = vectors.get_vector_count();
        if IS_SPARSE {
            return self.visit_marked::<IS_ASCENDING>(
                dimension,
                #[inline(always)]
                |sweep, index| match inverse_pivots {
                    Some(inverses) => {
                        sweep.eliminate(index, inverses[index], vectors.get_vector(index))
                    }
                    None => sweep.scatter(vectors.get_vector(index), sweep.values[index]),
                },
            );
        }
        let (values, entries) = (&mut self.values[..dimension], vectors.entries.as_slice());
        let inverse_pivots = inverse_pivots.map(|inverses| &inverses[..dimension]);
        for step in 0..entries.len() {
            let entry = entries[if IS_ASCENDING { step } else { entries.len() - 1 - step }];
            let (target, source) = (entry.index as usize, entry.vector as usize);
            let factor =
                inverse_pivots.map_or(entry.value, |inverses| entry.value * inverses[source]);
            values[target] = subtract_multiple(values[target], factor, values[source]);
        }
        for (value, &inverse) in values.iter_mut().zip(inverse_pivots.unwrap_or_default()) {
            *value = scale(*value, inverse);
        }
    }

    /// Copies the first right-hand side, up to `end`, to `target`.
    #[inline(always)]
    pub fn copy_first_lane(&mut self, end: usize, target: &mut WorkVector) {
        target.clear();
        if IS_SPARSE {
            self.visit_marked::<true>(
                end,
                #[inline(always)]
                |sweep, index| target.push(index, sweep.values[index][0]),
            );
        } else {
            for (target, value) in target.values.iter_mut().zip(&self.values[..end]) {
                *target = value[0];
            }
            target.list_nonzeros(end);
        }
    }

    /// Moves element `k` of each right-hand side to element `get_target(k)` of its vector, which a
    /// sparse sweep needs cleared. Leaves the storage zeroed.
    #[inline(always)]
    pub fn drain(
        &mut self,
        end: usize,
        vectors: &mut [&mut WorkVector],
        get_target: impl Fn(usize) -> usize,
    ) {
        if IS_SPARSE {
            self.visit_marked::<true>(
                end,
                #[inline(always)]
                |sweep, index| {
                    for (vector, value) in vectors.iter_mut().zip(sweep.take(index)) {
                        vector.push(get_target(index), value);
                    }
                },
            );
            return self.marks.fill(0);
        }
        let values = &mut self.values[..end];
        for (lane, vector) in vectors.iter_mut().enumerate().take(N) {
            let targets = &mut vector.values[..end];
            for index in 0..end {
                targets[get_target(index)] = values[index][lane];
            }
            vector.list_nonzeros(end);
        }
        values.fill([0.0; N]);
    }
}
