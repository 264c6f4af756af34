//! The dual simplex iteration of all lanes: steepest-edge pricing and a one-pass ratio test.

use super::base::{BLOCK_WIDTH, Base, NO_CANDIDATE};
use super::etas::Etas;
use super::lanes::{LANE_COUNT, Lanes, Selection};
use crate::simplex::{LpStatus, Simplex};

pub const PRIMAL_TOLERANCE: f32 = 1e-4;
const DUAL_TOLERANCE: f32 = 1e-6;
const PIVOT_TOLERANCE: f32 = 2e-4;

/// A lane fails when its two computations of a pivot differ by more than this share.
const PIVOT_ERROR_LIMIT: f32 = 0.03;

/// A basis position in all lanes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Row {
    pub value: Lanes,
    pub lower: Lanes,
    pub upper: Lanes,
    pub weight: Lanes,
    /// The change of the scaled dual since the parent.
    pub dual_change: Lanes,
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
    pub columns: Vec<Column>,
    /// The entering column and the steepest-edge products.
    pub solutions: Vec<[Lanes; 2]>,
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
    positions: [usize; LANE_COUNT],
    signs: Lanes,
    candidates: [usize; LANE_COUNT],
    inverse_values: Lanes,
    lengths: Lanes,
    weights: Lanes,
}

/// Iterates until every lane has a status. `solutions[_][0]` holds the nonbasic changes.
#[inline(always)]
pub fn run_batch(batch: &mut Batch, base: &Base, simplex: &Simplex, iteration_limit: u64) {
    batch.etas.reset(batch.rows.len());
    batch.inverse_rows.resize(batch.rows.len(), Lanes::ZERO);
    batch.dual_steps = Lanes::ZERO;
    base.solve_columns(&mut batch.solutions);
    for (row, change) in batch.rows.iter_mut().zip(&batch.solutions) {
        row.value = row.value - change[0];
    }
    for iteration in 0.. {
        let mut pivots = batch.select_leaving_rows(iteration >= iteration_limit);
        if batch.lanes.iter().all(|lane| lane.status.is_some()) {
            return;
        }
        batch.inverse_rows.fill(Lanes::ZERO);
        batch.etas.start_update(pivots.positions, pivots.signs, &mut batch.inverse_rows);
        base.solve_rows(&mut batch.inverse_rows);
        let entering = batch.price_candidates(base);
        batch.take_dual_steps(base, &entering, &mut pivots);
        base.solve_columns(&mut batch.solutions);
        batch.etas.apply(&mut batch.solutions);
        batch.check_pivots(&mut pivots);
        batch.take_primal_steps(&pivots);
        (0..LANE_COUNT).for_each(|lane| batch.exchange_variables(base, simplex, &pivots, lane));
    }
}

impl Batch {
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
                    pivots.signs[index] =
                        if row.value[index] > row.upper[index] { 1.0 } else { -1.0 };
                }
            }
        }
        pivots
    }

    /// Applies the last dual step, computes the pivot rows, and finds the smallest relaxed ratios.
    #[inline(always)]
    fn price_candidates(&mut self, base: &Base) -> Selection {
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
                let usable_rate =
                    rate.select_greater(Lanes::splat(PIVOT_TOLERANCE), rate, Lanes::ZERO);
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
        for ((row, solution), &inverse_row) in
            self.rows.iter_mut().zip(&mut self.solutions).zip(&self.inverse_rows)
        {
            row.dual_change = row.dual_change + steps * inverse_row;
            weights = weights + inverse_row * inverse_row;
            *solution = [Lanes::ZERO, signs * inverse_row];
        }
        pivots.weights = weights;
        for lane in (0..LANE_COUNT).filter(|&lane| self.lanes[lane].status.is_none()) {
            for &(row, value) in base.get_entries(pivots.candidates[lane]) {
                self.solutions[row as usize][0][lane] = value;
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
        let eta = self.etas.finish_update();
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
        let (position, candidate) = (pivots.positions[index], pivots.candidates[index]);
        let earlier_pivot = lane.pivots.iter().rfind(|pivot| pivot.0 == position);
        let leaving =
            earlier_pivot.map_or(simplex.basic_variables[position] as usize, |pivot| pivot.1);
        let row = &mut self.rows[position];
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

impl Lane {
    pub fn get_bounds(&self, simplex: &Simplex, variable: usize) -> (f64, f64) {
        let changed = self.bounds.iter().rfind(|bounds| bounds.0 == variable);
        let parent = &simplex.variables[variable];
        changed.map_or((parent.lower, parent.upper), |&(_, lower, upper)| (lower, upper))
    }
}
