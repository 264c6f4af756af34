//! Triangular sweeps over `N` right-hand sides at once.
//!
//! A sparse sweep follows a bitmap of the nonzeros. The factors are stored in pivot order, so the
//! bitmap gives the topological order that other hypersparse solvers find by depth-first search.
//! A dense sweep runs over all entries of a factor in one loop, which mispredicts no branch. The
//! results of one basis are often either very sparse or dense, so a sweep can turn dense halfway.

use std::ops::Range;

use super::elimination::Factors;
use super::vector_list::{Entry, VectorList};
use crate::work_vector::{DROP_TOLERANCE, WorkVector};

/// Empty words of the bitmap are skipped within groups of this many. Its length is a multiple.
pub const MARK_GROUP_SIZE: usize = 16;

const DRAIN_BLOCK_SIZE: usize = 1024;

/// Interleaved right-hand sides.
pub struct Sweep<'a, const N: usize> {
    pub values: &'a mut [[f64; N]],
    /// A bit for each nonzero while the sweep is sparse, and all 0 afterwards.
    marks: &'a mut [u64],
    /// The sweep turns dense when one factor has had more nonzeros. 0 once it is dense.
    nonzero_limit: usize,
}

/// Returns how many consecutive words of `group` after word `index` are 0.
#[inline(always)]
fn count_empty_words<const IS_ASCENDING: bool>(
    group: &[u64; MARK_GROUP_SIZE],
    index: usize,
) -> usize {
    let mut mask = 0u32;
    for (bit, &word) in group.iter().enumerate() {
        mask |= u32::from(word != 0) << bit;
    }
    match IS_ASCENDING {
        true => ((mask | 1 << MARK_GROUP_SIZE) >> (index + 1)).trailing_zeros() as usize,
        false => index - ((mask & ((1 << index) - 1)) << 1 | 1).ilog2() as usize,
    }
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

impl<'a, const N: usize> Sweep<'a, N> {
    /// `values` and `marks` are all 0.
    #[inline(always)]
    pub fn new(values: &'a mut [f64], marks: &'a mut [u64], nonzero_limit: usize) -> Self {
        Self { values: values.as_chunks_mut().0, marks, nonzero_limit }
    }

    #[inline(always)]
    pub fn is_sparse(&self) -> bool {
        self.nonzero_limit > 0
    }

    #[inline(always)]
    pub fn limit_nonzeros(&mut self, nonzero_limit: usize) {
        if self.is_sparse() && nonzero_limit == 0 {
            self.marks.fill(0);
        }
        self.nonzero_limit = self.nonzero_limit.min(nonzero_limit);
    }

    #[inline(always)]
    pub fn mark(&mut self, index: usize) {
        if self.is_sparse() {
            self.marks[index / 64] |= 1 << (index % 64);
        }
    }

    #[inline(always)]
    pub fn set(&mut self, index: usize, value: [f64; N]) {
        self.values[index] = value;
        self.mark(index);
    }

    /// As [`Self::set`] for an element that is 0 or marked. It spares later steps the visit of a 0.
    #[inline(always)]
    pub fn set_and_mark_nonzero(&mut self, index: usize, value: [f64; N]) {
        self.values[index] = value;
        if self.is_sparse() {
            let is_nonzero =
                value.iter().fold(false, |is_nonzero, &lane| is_nonzero | (lane != 0.0));
            self.marks[index / 64] |= u64::from(is_nonzero) << (index % 64);
        }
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

    /// Calls `visit` on the marked indices below `end`, until it has had about `count_limit`. `visit` may
    /// mark indices that come later. Returns the range that is left.
    #[inline(always)]
    fn visit_marked<const IS_ASCENDING: bool>(
        &mut self,
        end: usize,
        count_limit: usize,
        mut visit: impl FnMut(&mut Self, usize),
    ) -> Option<Range<usize>> {
        let (word_count, mut count) = (end.div_ceil(64), 0);
        let mut step = 0;
        while step < word_count {
            let word = if IS_ASCENDING { step } else { word_count - 1 - step };
            step += 1;
            if self.marks[word] == 0 {
                let group = &self.marks.as_chunks::<MARK_GROUP_SIZE>().0[word / MARK_GROUP_SIZE];
                step += count_empty_words::<IS_ASCENDING>(group, word % MARK_GROUP_SIZE);
                continue;
            } else if count > count_limit {
                return Some(if IS_ASCENDING { word * 64..end } else { 0..word * 64 + 64 });
            }
            let range_mask = u64::MAX >> (word * 64 + 64).saturating_sub(end);
            let mut pending = self.marks[word] & range_mask;
            while pending != 0 {
                let bit = if IS_ASCENDING { pending.trailing_zeros() } else { pending.ilog2() };
                visit(self, word * 64 + bit as usize);
                let later_mask =
                    if IS_ASCENDING { (!1 << bit) & range_mask } else { (1 << bit) - 1 };
                pending = self.marks[word] & later_mask;
                count += 1;
            }
        }
        None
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
        let dense_range = match self.is_sparse() {
            false => Some(0..dimension),
            true => self.visit_marked::<IS_ASCENDING>(
                dimension,
                self.nonzero_limit,
                #[inline(always)]
                |sweep, index| match inverse_pivots {
                    Some(inverses) => {
                        sweep.eliminate(index, inverses[index], vectors.get_vector(index))
                    }
                    None => sweep.scatter(vectors.get_vector(index), sweep.values[index]),
                },
            ),
        };
        let Some(range) = dense_range else { return };
        self.limit_nonzeros(0);
        let (values, entries) = (&mut self.values[..dimension], vectors.get_entries(range.clone()));
        let inverse_pivots = inverse_pivots.map(|inverses| &inverses[..dimension]);
        for step in 0..entries.len() {
            let entry = entries[if IS_ASCENDING { step } else { entries.len() - 1 - step }];
            let (target, source) = (entry.index as usize, entry.vector as usize);
            let factor =
                inverse_pivots.map_or(entry.value, |inverses| entry.value * inverses[source]);
            values[target] = subtract_multiple(values[target], factor, values[source]);
        }
        if let Some(inverses) = inverse_pivots {
            for (value, &inverse) in values[range.clone()].iter_mut().zip(&inverses[range]) {
                *value = scale(*value, inverse);
            }
        }
    }

    /// Copies the first right-hand side, up to `end`, to `target`.
    #[inline(always)]
    pub fn copy_first_lane(&mut self, end: usize, target: &mut WorkVector) {
        target.clear();
        if self.is_sparse() {
            self.visit_marked::<true>(
                end,
                usize::MAX,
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

    /// Sets all values to 0.
    #[inline(always)]
    pub fn clear(&mut self, end: usize) {
        if self.is_sparse() {
            self.drain_marked(end, &mut [], |index| index);
        } else {
            self.values[..end].fill([0.0; N]);
        }
    }

    #[inline(always)]
    fn drain_marked(
        &mut self,
        end: usize,
        vectors: &mut [&mut WorkVector],
        get_target: impl Fn(usize) -> usize,
    ) {
        vectors.iter_mut().for_each(|vector| vector.clear());
        self.visit_marked::<true>(
            end,
            usize::MAX,
            #[inline(always)]
            |sweep, index| {
                for (value, vector) in sweep.take(index).into_iter().zip(vectors.iter_mut()) {
                    vector.push(get_target(index), value);
                }
            },
        );
        self.marks.fill(0);
    }

    /// Moves each right-hand side to its vector, and leaves the storage zeroed. Only the first
    /// `listed_count` vectors are sure to list their nonzeros.
    #[inline(always)]
    pub fn drain(&mut self, end: usize, vectors: &mut [&mut WorkVector], listed_count: usize) {
        if self.is_sparse() {
            return self.drain_marked(end, vectors, |index| index);
        }
        // A block stays in the first-level cache for all lanes.
        for (start, block) in
            (0..).step_by(DRAIN_BLOCK_SIZE).zip(self.values[..end].chunks_mut(DRAIN_BLOCK_SIZE))
        {
            copy_lane::<N, 0>(block, vectors, start);
            copy_lane::<N, 1>(block, vectors, start);
            copy_lane::<N, 2>(block, vectors, start);
            block.fill([0.0; N]);
        }
        for (lane, vector) in vectors.iter_mut().enumerate() {
            if lane < listed_count { vector.list_nonzeros(end) } else { vector.discard_list() }
        }
    }
}

impl Sweep<'_, 1> {
    /// As [`Self::drain`], from the order of the pivots to that of their rows.
    #[inline(always)]
    pub fn drain_rows(&mut self, factors: &Factors, vector: &mut WorkVector) {
        let end = factors.pivot_rows.len();
        if self.is_sparse() {
            return self
                .drain_marked(end, &mut [vector], |pivot| factors.pivot_rows[pivot] as usize);
        }
        let values = self.values[..end].as_flattened_mut();
        for (target, &pivot) in vector.values.iter_mut().zip(&factors.row_to_pivot) {
            *target = values[pivot as usize];
        }
        values.fill(0.0);
        vector.list_nonzeros(end);
    }
}

/// With a constant `LANE`, the loop compiles to shuffles rather than to gathers.
#[inline(always)]
fn copy_lane<const N: usize, const LANE: usize>(
    block: &[[f64; N]],
    vectors: &mut [&mut WorkVector],
    start: usize,
) {
    if let Some(vector) = vectors.get_mut(LANE).filter(|_| LANE < N) {
        for (target, value) in vector.values[start..].iter_mut().zip(block) {
            *target = value[LANE % N];
        }
    }
}
