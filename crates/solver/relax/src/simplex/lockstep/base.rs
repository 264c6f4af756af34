//! The data that all lanes share: the parent's factors, columns and solution, in single precision.
//!
//! Rows are renumbered by pivot, so rows and basis positions share one index space.

use super::lanes::Lanes;
use crate::factor::VectorList;
use crate::simplex::Simplex;

/// Of the nonbasic columns, only about this many per row, with the smallest reduced costs, can enter.
const COLUMNS_PER_ROW: usize = 5;
const MINIMUM_COLUMN_COUNT: usize = 600;

/// Candidates are priced in blocks of this many, whose sums are independent and share one loop.
pub const BLOCK_WIDTH: usize = 4;

pub const NO_CANDIDATE: u32 = u32::MAX;

/// `values[target] -= factor * values[source]`.
#[derive(Clone, Copy, Debug)]
struct Operation {
    target: u32,
    source: u32,
    factor: f32,
}

/// A variable that can enter the basis of a lane.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub variable: u32,
    /// The end of its entries in `Base::entries`.
    pub end: u32,
    /// The distance of the reduced cost from 0, negated at the upper bound. Infinite if basic.
    pub slack: f32,
}

#[derive(Clone, Debug, Default)]
pub struct Base {
    /// In execution order. The reciprocal pivots scale the result after the operations of U.
    column_operations: Vec<Operation>,
    upper_row_operations: Vec<Operation>,
    lower_row_operations: Vec<Operation>,
    pub inverse_pivots: Vec<f32>,
    pub row_to_pivot: Vec<u32>,
    pub candidates: Vec<Candidate>,
    pub entries: Vec<(u32, f32)>,
    /// The entries by block, padded with zeros, and the end of each block.
    block_entries: Vec<[(u32, f32); BLOCK_WIDTH]>,
    block_ends: Vec<u32>,
    /// By variable.
    pub candidate_indices: Vec<u32>,
    /// By variable, valid for the basic ones.
    pub positions: Vec<u32>,
    slacks: Vec<f32>,
}

fn list_operations<'a>(
    vectors: &'a VectorList,
    inverse_pivots: Option<&'a [f64]>,
) -> impl DoubleEndedIterator<Item = Operation> + 'a {
    vectors.entries.iter().map(move |entry| {
        let scale = inverse_pivots.map_or(1.0, |inverses| inverses[entry.vector as usize]);
        Operation {
            target: entry.index,
            source: entry.vector,
            factor: (entry.value * scale) as f32,
        }
    })
}

#[inline(always)]
fn apply_operations<const N: usize>(operations: &[Operation], values: &mut [[Lanes; N]]) {
    for operation in operations {
        let (source, target) =
            (values[operation.source as usize], &mut values[operation.target as usize]);
        for side in 0..N {
            target[side] =
                target[side].subtract_product(Lanes::splat(operation.factor), source[side]);
        }
    }
}

impl Base {
    /// `simplex` is synchronized and freshly factorized.
    pub fn load(&mut self, simplex: &Simplex) {
        let triangles = simplex.solver.factorization.get_triangles();
        let inverse_pivots = Some(triangles.factors.inverse_pivots.as_slice());
        self.column_operations.clear();
        self.column_operations.extend(list_operations(&triangles.factors.lower_columns, None));
        self.column_operations
            .extend(list_operations(&triangles.upper_columns, inverse_pivots).rev());
        self.upper_row_operations.clear();
        self.upper_row_operations
            .extend(list_operations(&triangles.factors.upper_rows, inverse_pivots));
        self.lower_row_operations.clear();
        self.lower_row_operations.extend(list_operations(&triangles.lower_rows, None).rev());
        self.inverse_pivots.clear();
        self.inverse_pivots
            .extend(triangles.factors.inverse_pivots.iter().map(|&value| value as f32));
        self.row_to_pivot.clone_from(&triangles.factors.row_to_pivot);
        self.positions.resize(simplex.variables.len(), 0);
        for (position, &variable) in (0..).zip(&simplex.basic_variables) {
            self.positions[variable as usize] = position;
        }
        self.load_candidates(simplex);
        self.build_blocks();
    }

    fn build_blocks(&mut self) {
        let mut entries = std::mem::take(&mut self.block_entries);
        entries.clear();
        self.block_ends.clear();
        for first in (0..self.candidates.len()).step_by(BLOCK_WIDTH) {
            let (start, block) =
                (entries.len(), first..self.candidates.len().min(first + BLOCK_WIDTH));
            let length = block.clone().map(|candidate| self.get_entries(candidate).len()).max();
            entries.resize(start + length.unwrap_or(0), Default::default());
            for candidate in block {
                for (target, &entry) in entries[start..].iter_mut().zip(self.get_entries(candidate))
                {
                    target[candidate - first] = entry;
                }
            }
            self.block_ends.push(entries.len() as u32);
        }
        self.block_entries = entries;
    }

    /// Returns the product of `rows` with each candidate of `block`.
    #[inline(always)]
    pub fn multiply_block(&self, block: usize, rows: &[Lanes]) -> [Lanes; BLOCK_WIDTH] {
        let start = block.checked_sub(1).map_or(0, |previous| self.block_ends[previous]);
        let mut products = [Lanes::ZERO; BLOCK_WIDTH];
        for entries in &self.block_entries[start as usize..self.block_ends[block] as usize] {
            for offset in 0..BLOCK_WIDTH {
                let (row, value) = entries[offset];
                products[offset] =
                    products[offset].add_product(Lanes::splat(value), rows[row as usize]);
            }
        }
        products
    }

    fn load_candidates(&mut self, simplex: &Simplex) {
        for candidate in self.candidates.drain(..) {
            self.candidate_indices[candidate.variable as usize] = NO_CANDIDATE;
        }
        self.candidate_indices.resize(simplex.variables.len(), NO_CANDIDATE);
        self.entries.clear();
        let (set, slack_limit) = (&simplex.working_set, self.find_slack_limit(simplex));
        for (slot, index) in set.iter() {
            let (variable, direction) = (&simplex.variables[index], set.directions[slot]);
            let slack = (direction * set.reduced_costs[slot]).max(0.0) as f32;
            let is_logical = index >= simplex.column_count();
            if variable.lower == variable.upper || (slack > slack_limit && !is_logical) {
                continue;
            }
            simplex.scaled.visit_column(index, |row, value| {
                self.entries.push((self.row_to_pivot[row], value as f32))
            });
            // The perturbation is a hash, so that a probe does not change the random state.
            // A certificate loses it for each column that reaches a reduced cost of 0.
            let perturbation = 4e-8 + 6e-13 * f32::from((index as u16).wrapping_mul(40503));
            let slack = if direction == 0.0 {
                f32::INFINITY
            } else {
                direction as f32 * (slack + perturbation)
            };
            self.candidate_indices[index] = self.candidates.len() as u32;
            self.candidates.push(Candidate {
                variable: index as u32,
                end: self.entries.len() as u32,
                slack,
            });
        }
    }

    fn find_slack_limit(&mut self, simplex: &Simplex) -> f32 {
        let set = &simplex.working_set;
        self.slacks.clear();
        let slots = set.directions.iter().zip(&set.reduced_costs).filter(|slot| *slot.0 != 0.0);
        self.slacks.extend(slots.map(|(direction, cost)| (direction * cost).max(0.0) as f32));
        let count = (COLUMNS_PER_ROW * simplex.basic_variables.len()).max(MINIMUM_COLUMN_COUNT);
        if count < self.slacks.len() {
            *self.slacks.select_nth_unstable_by(count, f32::total_cmp).1
        } else {
            f32::INFINITY
        }
    }

    pub fn get_entries(&self, candidate: usize) -> &[(u32, f32)] {
        let start = candidate.checked_sub(1).map_or(0, |previous| self.candidates[previous].end);
        &self.entries[start as usize..self.candidates[candidate].end as usize]
    }

    /// Returns the number of multiplications in the triangular solves of one iteration.
    pub fn count_operations(&self) -> usize {
        3 * self.column_operations.len()
    }

    /// FTRAN of two vectors per lane, without the final multiplication by `inverse_pivots`.
    #[inline(always)]
    pub fn eliminate_columns(&self, values: &mut [[Lanes; 2]]) {
        apply_operations(&self.column_operations, values);
    }

    /// BTRAN of one vector per lane.
    #[inline(always)]
    pub fn solve_rows(&self, values: &mut [Lanes]) {
        apply_operations::<1>(&self.upper_row_operations, values.as_chunks_mut().0);
        for (value, &inverse) in values.iter_mut().zip(&self.inverse_pivots) {
            *value = *value * Lanes::splat(inverse);
        }
        apply_operations::<1>(&self.lower_row_operations, values.as_chunks_mut().0);
    }
}
