//! The dual simplex iteration of all lanes: steepest-edge pricing and a one-pass ratio test.
//!
//! In a large LP, most basic variables move in no lane. A basis position gets a [`Row`] when it first moves.

use super::base::{BLOCK_WIDTH, Base, NO_CANDIDATE};
use super::etas::Etas;
use super::lanes::{LANE_COUNT, Lanes, Selection};
use crate::simplex::{LpStatus, Simplex};

pub const PRIMAL_TOLERANCE: f32 = 1e-4;
const DUAL_TOLERANCE: f32 = 3e-8;
const PIVOT_TOLERANCE: f32 = 2e-4;
/// The rounding error of a rate grows with the norm of the leaving row. This multiple of it is no pivot.
const RELATIVE_PIVOT_TOLERANCE: f32 = 1e-5;

/// A lane fails when its two computations of a pivot differ by more than this share.
const PIVOT_ERROR_LIMIT: f32 = 0.03;

/// A smaller entry of a column moves no basic variable.
const DROP_TOLERANCE: f32 = 1e-6;

/// The product-form updates of a batch take about this many bytes at most, which limits its iterations.
const UPDATE_BYTE_LIMIT: usize = 16 << 20;

const NO_ROW: u32 = u32::MAX;

/// A basis position in all lanes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Row {
    pub value: Lanes,
    pub lower: Lanes,
    pub upper: Lanes,
    pub weight: Lanes,
}

impl Row {
    #[inline(always)]
    fn compute_merit(&self) -> Lanes {
        let violation = (self.lower - self.value).max(self.value - self.upper);
        let infeasibility = (violation - Lanes::splat(PRIMAL_TOLERANCE)).max(Lanes::ZERO);
        infeasibility * infeasibility * self.weight.estimate_reciprocal()
    }
}

/// A candidate in all lanes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Column {
    /// As `Candidate::slack`, before the last dual step.
    pub slack: Lanes,
    /// The rate at which the last dual step reduces the magnitude of `slack`.
    pub rate: Lanes,
}

/// The scalar state of one lane.
#[derive(Clone, Debug, Default)]
pub struct Lane {
    pub status: Option<LpStatus>,
    /// The scaled rise of the objective.
    pub gain: f32,
    pub iteration_count: u64,
    /// `(variable, lower, upper)`: the scaled bounds that differ from the parent's.
    pub bounds: Vec<(usize, f64, f64)>,
    /// `(position, entering variable, whether the leaving one is at its upper bound)`.
    pub pivots: Vec<(usize, usize, bool)>,
}

#[derive(Clone, Debug, Default)]
pub struct Batch {
    pub lanes: [Lane; LANE_COUNT],
    pub rows: Vec<Row>,
    /// The basis position of each of `rows`, and the inverse of that map.
    pub row_positions: Vec<u32>,
    row_indices: Vec<u32>,
    pub columns: Vec<Column>,
    /// By position: the change of the scaled dual since the parent.
    pub dual_changes: Vec<Lanes>,
    /// By position: the entering column and the steepest-edge products in the parent's basis.
    pub parent_solutions: Vec<[Lanes; 2]>,
    /// The same for `rows`, in the basis of each lane.
    solutions: Vec<[Lanes; 2]>,
    /// The leaving row of the inverse, times the sign of the infeasibility.
    inverse_rows: Vec<Lanes>,
    etas: Etas,
    dual_steps: Lanes,
    /// A lane stops at this gain.
    pub gain_limit: f32,
}

/// The pivots of one iteration. A lane that does not pivot has zeros.
#[derive(Clone, Copy, Default)]
struct Pivots {
    /// Indices of [`Batch::rows`].
    positions: [usize; LANE_COUNT],
    signs: Lanes,
    /// The smallest usable pivot.
    tolerances: Lanes,
    candidates: [usize; LANE_COUNT],
    inverse_values: Lanes,
    lengths: Lanes,
    weights: Lanes,
}

/// Iterates until every lane has a status. `parent_solutions[_][0]` holds the nonbasic changes.
#[inline(always)]
pub fn run_batch(batch: &mut Batch, base: &Base, simplex: &Simplex, iteration_limit: u64) {
    batch.solve_columns(base, simplex);
    for (row, change) in batch.rows.iter_mut().zip(&batch.solutions) {
        row.value = row.value - change[0];
    }
    for iteration in 0.. {
        let is_full = batch.etas.count_entries() * size_of::<Lanes>() > UPDATE_BYTE_LIMIT;
        let mut pivots = batch.select_leaving_rows(iteration >= iteration_limit || is_full);
        if batch.lanes.iter().all(|lane| lane.status.is_some()) {
            return;
        }
        let leaving = (pivots.positions, pivots.signs);
        batch.etas.start_update(leaving, &batch.row_positions, &mut batch.inverse_rows);
        base.solve_rows(&mut batch.inverse_rows);
        let entering = batch.price_candidates(base, pivots.tolerances);
        batch.take_dual_steps(base, &entering, &mut pivots);
        batch.solve_columns(base, simplex);
        batch.etas.apply(&mut batch.solutions);
        batch.check_pivots(&mut pivots);
        batch.take_primal_steps(&pivots);
        (0..LANE_COUNT).for_each(|lane| batch.exchange_variables(base, simplex, &pivots, lane));
    }
}

impl Batch {
    /// Sets all lanes to the parent.
    #[inline(always)]
    pub fn reset(&mut self, base: &Base) {
        let dimension = base.row_to_pivot.len();
        self.rows.clear();
        self.row_positions.clear();
        refill(&mut self.row_indices, dimension, NO_ROW);
        refill(&mut self.dual_changes, dimension, Lanes::ZERO);
        refill(&mut self.inverse_rows, dimension, Lanes::ZERO);
        refill(&mut self.parent_solutions, dimension, [Lanes::ZERO; 2]);
        self.columns.clear();
        for candidate in &base.candidates {
            self.columns.push(Column { slack: Lanes::splat(candidate.slack), rate: Lanes::ZERO });
        }
        self.etas.reset();
        self.dual_steps = Lanes::ZERO;
    }

    /// Returns the row of `position`, which starts with the values of the parent.
    #[inline(always)]
    pub fn load_row(&mut self, simplex: &Simplex, position: usize) -> &mut Row {
        if self.row_indices[position] == NO_ROW {
            let variable = &simplex.variables[simplex.basic_variables[position] as usize];
            self.row_indices[position] = self.rows.len() as u32;
            self.row_positions.push(position as u32);
            self.rows.push(Row {
                value: Lanes::splat(simplex.basic.values[position] as f32),
                lower: Lanes::splat(variable.lower as f32),
                upper: Lanes::splat(variable.upper as f32),
                weight: Lanes::splat(simplex.basic.weights[position] as f32),
            });
        }
        &mut self.rows[self.row_indices[position] as usize]
    }

    /// Solves for `parent_solutions`, and copies those of the moving rows to `solutions`.
    #[inline(always)]
    fn solve_columns(&mut self, base: &Base, simplex: &Simplex) {
        base.eliminate_columns(&mut self.parent_solutions);
        for position in 0..self.row_indices.len() {
            let (column, inverse) =
                (self.parent_solutions[position][0], base.inverse_pivots[position]);
            if (self.row_indices[position] == NO_ROW)
                & (column * Lanes::splat(inverse)).has_magnitude_above(DROP_TOLERANCE)
            {
                self.load_row(simplex, position);
            }
        }
        self.solutions.clear();
        for &position in &self.row_positions {
            let [column, products] = self.parent_solutions[position as usize];
            let inverse = Lanes::splat(base.inverse_pivots[position as usize]);
            self.solutions.push([column * inverse, products * inverse]);
        }
    }

    #[inline(always)]
    fn select_leaving_rows(&mut self, is_at_limit: bool) -> Pivots {
        let mut selection = Selection::default();
        for (position, row) in self.rows.iter().enumerate() {
            selection.consider(position, row.compute_merit());
        }
        let mut pivots = Pivots::default();
        for (index, lane) in
            self.lanes.iter_mut().enumerate().filter(|lane| lane.1.status.is_none())
        {
            match selection.get_index(index) {
                None => lane.status = Some(LpStatus::Optimal),
                Some(_) if is_at_limit => lane.status = Some(LpStatus::IterationLimit),
                Some(position) => {
                    let row = &self.rows[position];
                    pivots.positions[index] = position;
                    pivots.tolerances[index] =
                        PIVOT_TOLERANCE.max(RELATIVE_PIVOT_TOLERANCE * row.weight[index].sqrt());
                    pivots.signs[index] =
                        if row.value[index] > row.upper[index] { 1.0 } else { -1.0 };
                }
            }
        }
        pivots
    }

    /// Applies the last dual step, computes the pivot rows, and finds the smallest relaxed ratios.
    #[inline(always)]
    fn price_candidates(&mut self, base: &Base, tolerances: Lanes) -> Selection {
        let (mut selection, steps) = (Selection::default(), self.dual_steps);
        for (block, columns) in
            self.columns[..base.candidates.len()].chunks_mut(BLOCK_WIDTH).enumerate()
        {
            let products = base.multiply_block(block, &self.inverse_rows);
            for offset in 0..BLOCK_WIDTH {
                let Some(column) = columns.get_mut(offset) else { break };
                let slack =
                    column.slack.abs().subtract_product(steps, column.rate).max(Lanes::ZERO);
                let rate = products[offset].apply_sign(column.slack);
                *column = Column { slack: slack.apply_sign(column.slack), rate };
                let usable_rate = rate.select_greater(tolerances, rate, Lanes::ZERO);
                selection.consider(
                    block * BLOCK_WIDTH + offset,
                    usable_rate * (slack + Lanes::splat(DUAL_TOLERANCE)).estimate_reciprocal(),
                );
            }
        }
        selection
    }

    fn get_violation(&self, pivots: &Pivots, lane: usize) -> f32 {
        let row = &self.rows[pivots.positions[lane]];
        row.value[lane] - if pivots.signs[lane] > 0.0 { row.upper[lane] } else { row.lower[lane] }
    }

    /// Moves the duals, and loads the right-hand sides of the column solves.
    #[inline(always)]
    fn take_dual_steps(&mut self, base: &Base, entering: &Selection, pivots: &mut Pivots) {
        self.dual_steps = Lanes::ZERO;
        for index in (0..LANE_COUNT).filter(|&lane| pivots.signs[lane] != 0.0) {
            let infeasibility = self.get_violation(pivots, index).abs();
            let lane = &mut self.lanes[index];
            let step_limit = (self.gain_limit - lane.gain) / infeasibility;
            let step = entering.get_index(index).map_or(f32::INFINITY, |candidate| {
                pivots.candidates[index] = candidate;
                self.columns[candidate].slack[index].abs() / self.columns[candidate].rate[index]
            });
            lane.iteration_count += 1;
            if step >= step_limit {
                lane.status = Some(if step_limit.is_finite() {
                    LpStatus::ObjectiveLimit
                } else {
                    LpStatus::Infeasible
                });
            }
            if step.min(step_limit).is_finite() {
                self.dual_steps[index] = step.min(step_limit);
                lane.gain += self.dual_steps[index] * infeasibility;
            }
        }
        let (mut weights, steps, signs) = (Lanes::ZERO, self.dual_steps, pivots.signs);
        for ((change, solution), inverse_row) in
            self.dual_changes.iter_mut().zip(&mut self.parent_solutions).zip(&mut self.inverse_rows)
        {
            let inverse_row = std::mem::replace(inverse_row, Lanes::ZERO);
            *change = *change + steps * inverse_row;
            weights = weights + inverse_row * inverse_row;
            *solution = [Lanes::ZERO, signs * inverse_row];
        }
        pivots.weights = weights;
        for lane in (0..LANE_COUNT).filter(|&lane| self.lanes[lane].status.is_none()) {
            for &(row, value) in base.get_entries(pivots.candidates[lane]) {
                self.parent_solutions[row as usize][0][lane] = value;
            }
        }
    }

    fn check_pivots(&mut self, pivots: &mut Pivots) {
        for lane in 0..LANE_COUNT {
            if self.lanes[lane].status.is_none() {
                let column = &self.columns[pivots.candidates[lane]];
                let row_pivot =
                    pivots.signs[lane] * column.slack[lane].signum() * column.rate[lane];
                let pivot = self.solutions[pivots.positions[lane]][0][lane];
                if (row_pivot - pivot).abs() <= PIVOT_ERROR_LIMIT * row_pivot.abs() {
                    pivots.inverse_values[lane] = 1.0 / pivot;
                    pivots.lengths[lane] = self.get_violation(pivots, lane) / pivot;
                } else {
                    self.lanes[lane].status = Some(LpStatus::NumericalFailure);
                }
            }
        }
    }

    #[inline(always)]
    fn take_primal_steps(&mut self, pivots: &Pivots) {
        let eta = self.etas.finish_update(self.rows.len());
        let Pivots { inverse_values, lengths, weights, .. } = *pivots;
        for ((row, &[column, cross_product]), eta) in
            self.rows.iter_mut().zip(&self.solutions).zip(&mut *eta)
        {
            let ratio = column * inverse_values;
            row.value = row.value - lengths * column;
            let weight = row.weight + ratio * (ratio * weights - cross_product - cross_product);
            // In single precision the sum can cancel completely. A unit column's weight bounds it.
            row.weight =
                weight.max(Lanes::splat(1e-3) * ratio * ratio * weights).max(Lanes::splat(1e-4));
            *eta = ratio;
        }
        for (lane, &position) in pivots.positions.iter().enumerate() {
            eta[position][lane] -= inverse_values[lane];
        }
    }

    fn exchange_variables(
        &mut self,
        base: &Base,
        simplex: &Simplex,
        pivots: &Pivots,
        index: usize,
    ) {
        let lane = &mut self.lanes[index];
        if lane.status.is_some() {
            return;
        }
        let (position, candidate) =
            (self.row_positions[pivots.positions[index]] as usize, pivots.candidates[index]);
        let earlier_pivot = lane.pivots.iter().rfind(|pivot| pivot.0 == position);
        let leaving =
            earlier_pivot.map_or(simplex.basic_variables[position] as usize, |pivot| pivot.1);
        let row = &mut self.rows[pivots.positions[index]];
        let leaving_candidate = base.candidate_indices[leaving];
        if leaving_candidate != NO_CANDIDATE && row.lower[index] < row.upper[index] {
            let column = &mut self.columns[leaving_candidate as usize];
            (column.slack[index], column.rate[index]) =
                (self.dual_steps[index].copysign(-pivots.signs[index]), 0.0);
        }
        let entering = base.candidates[candidate].variable as usize;
        let (lower, upper) = lane.get_bounds(simplex, entering);
        let slack = std::mem::replace(&mut self.columns[candidate].slack[index], f32::INFINITY);
        row.value[index] =
            if slack.is_sign_positive() { lower } else { upper } as f32 + pivots.lengths[index];
        (row.lower[index], row.upper[index]) = (lower as f32, upper as f32);
        row.weight[index] =
            (pivots.weights[index] * pivots.inverse_values[index].powi(2)).max(1e-4);
        lane.pivots.push((position, entering, pivots.signs[index] > 0.0));
    }
}

#[inline(always)]
fn refill<T: Clone>(vector: &mut Vec<T>, length: usize, value: T) {
    vector.clear();
    vector.resize(length, value);
}

impl Lane {
    pub fn get_bounds(&self, simplex: &Simplex, variable: usize) -> (f64, f64) {
        let changed = self.bounds.iter().rfind(|bounds| bounds.0 == variable);
        let parent = &simplex.variables[variable];
        changed.map_or((parent.lower, parent.upper), |&(_, lower, upper)| (lower, upper))
    }
}
