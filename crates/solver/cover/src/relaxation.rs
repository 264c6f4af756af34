//! The Lagrangian relaxation of a subproblem: multiplier updates and their certification.
//!
//! The multipliers follow diagonally preconditioned PDHG, which needs fewer nodes than subgradient
//! steps and also estimates the primal solution (`journal/decisions/set-cover.md`).

use multiversion::multiversion;
use shunter_relax::{CertifiedBound, get_rounding_error_factor};

use crate::{
    kernels::{Kernels, Terms},
    subproblem::Subproblem,
};

const LANE_COUNT: usize = 16;
/// Only the dual iterate gives the bound, so the primal one takes the longer steps.
const PRIMAL_WEIGHT_FACTOR: f32 = 6.0;
const STALL_CHECK_INTERVAL: usize = 8;
/// How much of a row's or column's activity remains one check after it left the active submatrix.
const ACTIVITY_DECAY: f32 = 0.8;
/// An iterate whose bound is below this share of the best one shows that the steps are too long.
const DIVERGENCE_SHARE: f32 = 0.8;

/// How long and how boldly one call iterates.
#[derive(Clone, Copy)]
pub struct Effort {
    iteration_limit: usize,
    /// Relative to the stability limit of the submatrix that is active.
    step_factor: f32,
    /// Stop if this many more check intervals at the present rate would not reach the target.
    extrapolation_factor: f32,
}

impl Effort {
    /// For a node that starts from its parent's multipliers.
    pub const NODE: Self =
        Self { iteration_limit: 64, step_factor: 0.8, extrapolation_factor: 5.0 };
    /// For a start far from the optimum, where the active submatrix still changes.
    pub const ROUND: Self =
        Self { iteration_limit: 100, step_factor: 0.7, extrapolation_factor: f32::INFINITY };
}

pub struct Relaxation {
    kernels: Kernels,
    terms: Terms,
    multipliers: Vec<f32>,
    /// For each column, the sum of `multipliers` over its rows.
    prices: Vec<f32>,
    /// The prices of the best multipliers, which are those in the subproblem.
    best_prices: Vec<f32>,
    extrapolated_values: Vec<f32>,
    coverage: Vec<f32>,
    column_steps: Vec<f32>,
    row_steps: Vec<f32>,
    /// 1 for a positive multiplier or value, and decaying after that.
    row_activity: Vec<f32>,
    column_activity: Vec<f32>,
    /// After [`Self::certify_bound`], a lower bound on each reduced cost.
    pub reduced_costs: Vec<f64>,
}

impl Relaxation {
    pub fn new(kernels: Kernels) -> Self {
        Self {
            kernels,
            terms: Terms::default(),
            multipliers: Vec::new(),
            prices: Vec::new(),
            best_prices: Vec::new(),
            extrapolated_values: Vec::new(),
            coverage: Vec::new(),
            column_steps: Vec::new(),
            row_steps: Vec::new(),
            row_activity: Vec::new(),
            column_activity: Vec::new(),
            reduced_costs: Vec::new(),
        }
    }

    /// Improves the multipliers of `node` until their bound, without the chosen columns, exceeds
    /// `target`. Returns an estimate of that bound.
    pub fn improve_multipliers(
        &mut self,
        node: &mut Subproblem,
        target: f32,
        effort: Effort,
    ) -> f32 {
        let Self { best_prices, prices, extrapolated_values, column_steps, .. } = self;
        for vector in
            [best_prices, prices, extrapolated_values, column_steps, &mut self.column_activity]
        {
            vector.resize(node.costs.len(), 0.0);
        }
        for vector in [&mut self.coverage, &mut self.row_steps, &mut self.row_activity] {
            vector.resize(node.multipliers.len(), 0.0);
        }
        self.multipliers.clone_from(&node.multipliers);
        run_iterations(self, node, target, effort)
    }

    /// Runs up to `round_limit` rounds, until the bound exceeds `target` or stops rising.
    pub fn converge_multipliers(&mut self, node: &mut Subproblem, target: f32, round_limit: usize) {
        let (mut effort, mut best_bound, mut stall_count) = (Effort::ROUND, f32::NEG_INFINITY, 0);
        for _ in 0..round_limit {
            let bound = self.improve_multipliers(node, target, effort);
            if bound - best_bound <= 2e-5 * bound.abs() {
                stall_count += 1;
                effort.step_factor *= 0.7;
                effort.iteration_limit *= 2;
            }
            if bound > target || stall_count == 3 {
                return;
            }
            best_bound = bound;
        }
    }

    /// Certifies the bound of the latest multipliers of `node`. `fixed_costs` are the costs of its
    /// chosen columns and the objective offset.
    pub fn certify_bound(
        &mut self,
        node: &Subproblem,
        fixed_costs: impl Iterator<Item = f64>,
    ) -> CertifiedBound {
        // A price is an `f32` sum of one nonnegative term for each row of the column. Inflating it
        // by twice that rounding error also covers the `f64` operations, wherever the result is
        // negative or small; `add_penalty` covers the relative error of a large one.
        self.reduced_costs.clear();
        self.reduced_costs.extend((0..node.column_count()).map(|column| {
            let error_factor = f64::from(node.column_sizes[column] + 1.0) * f64::from(f32::EPSILON);
            f64::from(node.costs[column])
                - f64::from(self.best_prices[column]) * (1.0 + error_factor)
        }));
        let gain: f64 = node.multipliers.iter().map(|&multiplier| f64::from(multiplier)).sum();
        let loss: f64 = self.reduced_costs.iter().map(|&cost| (-cost).max(0.0)).sum();
        let (mut value, mut magnitude) = (gain - loss, gain + loss);
        let mut term_count = node.row_count + node.column_count() + 2;
        for cost in fixed_costs {
            (value, magnitude, term_count) = (value + cost, magnitude + cost.abs(), term_count + 1);
        }
        let error = get_rounding_error_factor(term_count) * magnitude;
        CertifiedBound::from_value_and_error(value, error)
    }

    /// Sets each step to the inverse of the vector's size in the submatrix of positive multipliers
    /// and values. Sizes in the whole matrix are safer, but need twice the nodes.
    #[inline(always)]
    fn choose_steps(&mut self, node: &Subproblem, step_factor: f32, decay: f32) {
        let Self { kernels, terms, row_activity, column_activity, column_steps, row_steps, .. } =
            self;
        for (activities, vector) in
            [(&mut *row_activity, &self.multipliers), (&mut *column_activity, &node.values)]
        {
            for (activity, &value) in activities.iter_mut().zip(vector) {
                *activity = if value > 0.0 { 1.0 } else { *activity * decay };
            }
        }
        kernels.multiply_weights(&node.rows, row_activity, terms, column_steps);
        kernels.multiply_weights(&node.columns, column_activity, terms, row_steps);
        let dual_scale = sum_vector(&node.multipliers).max(node.costs[0] * 1e-3).max(1e-9);
        let primal_weight = PRIMAL_WEIGHT_FACTOR * (sum_vector(&node.values) + 1.0) / dual_scale;
        for step in column_steps {
            *step = step_factor * primal_weight / (*step + 1.0);
        }
        for step in row_steps.iter_mut() {
            *step = step_factor / primal_weight / (*step + 1.0);
        }
        row_steps[node.row_count..].fill(0.0);
    }

    /// Takes the primal step, and returns the Lagrangian bound of `multipliers`.
    #[inline(always)]
    fn update_values(&mut self, node: &mut Subproblem) -> f32 {
        let mut losses = [0.0; LANE_COUNT];
        for start in (0..node.column_count()).step_by(LANE_COUNT) {
            let (prices, costs) = (load_lanes(&self.prices, start), load_lanes(&node.costs, start));
            let steps = load_lanes(&self.column_steps, start);
            let mut values = load_lanes(&node.values, start);
            let mut extrapolated = values;
            for lane in 0..LANE_COUNT {
                let excess = prices[lane] - costs[lane];
                losses[lane] += clamp_to_positive(excess);
                let value = clamp_to_positive(values[lane] + steps[lane] * excess);
                values[lane] = if value < 1.0 { value } else { 1.0 };
                extrapolated[lane] = 2.0 * values[lane] - extrapolated[lane];
            }
            node.values[start..start + LANE_COUNT].copy_from_slice(&values);
            self.extrapolated_values[start..start + LANE_COUNT].copy_from_slice(&extrapolated);
        }
        sum_vector(&self.multipliers) - sum_vector(&losses)
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+avx512bw+fma", "x86_64+avx2+fma"))]
fn run_iterations(
    state: &mut Relaxation,
    node: &mut Subproblem,
    target: f32,
    effort: Effort,
) -> f32 {
    let mut step_factor = effort.step_factor;
    state.choose_steps(node, step_factor, 0.0);
    state.extrapolated_values.fill(0.0);
    let kernels = state.kernels;
    let (mut best_bound, mut checked_bound) = (f32::NEG_INFINITY, f32::NEG_INFINITY);
    for iteration in 1..=effort.iteration_limit {
        kernels.multiply_weights(
            &node.rows,
            &state.multipliers,
            &mut state.terms,
            &mut state.prices,
        );
        let bound = state.update_values(node);
        // The first iterate is always kept, so that `best_prices` belongs to this node.
        if bound > best_bound || iteration == 1 {
            best_bound = bound;
            node.multipliers.copy_from_slice(&state.multipliers);
            std::mem::swap(&mut state.best_prices, &mut state.prices);
            if bound > target {
                break;
            }
        }
        if iteration % STALL_CHECK_INTERVAL == 0 {
            if best_bound + effort.extrapolation_factor * (best_bound - checked_bound) < target {
                break;
            }
            checked_bound = best_bound;
            if bound < DIVERGENCE_SHARE * best_bound {
                step_factor *= 0.7;
            }
            state.choose_steps(node, step_factor, ACTIVITY_DECAY);
        }
        let Relaxation { extrapolated_values, terms, coverage, multipliers, row_steps, .. } = state;
        kernels.multiply_weights(&node.columns, extrapolated_values, terms, coverage);
        for start in (0..node.row_count).step_by(LANE_COUNT) {
            let (steps, coverage) = (load_lanes(row_steps, start), load_lanes(coverage, start));
            let mut lanes = load_lanes(multipliers, start);
            for lane in 0..LANE_COUNT {
                lanes[lane] = clamp_to_positive(lanes[lane] + steps[lane] * (1.0 - coverage[lane]));
            }
            multipliers[start..start + LANE_COUNT].copy_from_slice(&lanes);
        }
    }
    best_bound
}

#[inline(always)]
fn load_lanes(vector: &[f32], start: usize) -> [f32; LANE_COUNT] {
    *vector[start..].first_chunk().expect("vectors are padded")
}

/// One instruction, unlike `f32::max`. NaN becomes 0, so a multiplier is never negative or NaN.
#[inline(always)]
fn clamp_to_positive(value: f32) -> f32 {
    if value > 0.0 { value } else { 0.0 }
}

#[inline(always)]
fn sum_vector(vector: &[f32]) -> f32 {
    let mut sums = [0.0; LANE_COUNT];
    for chunk in vector.as_chunks::<LANE_COUNT>().0 {
        for lane in 0..LANE_COUNT {
            sums[lane] += chunk[lane];
        }
    }
    for width in [8, 4, 2, 1] {
        for lane in 0..width {
            sums[lane] += sums[lane + width];
        }
    }
    sums[0]
}
