//! Scaling by powers of two, which introduces no rounding error.

use shunter_model::{Problem, SparseMatrix, SparseVector};

/// Bounds of this magnitude are infinite to the simplex: a variable placed on one would leave no
/// accurate digit in the basic values. Certification still uses them.
const INFINITE_BOUND: f64 = 1e15;

const GEOMETRIC_PASS_COUNT: usize = 6;

/// With a larger lower quartile, the costs that are smaller than it by `MIN_PENALTY_RATIO` set the scale.
const MAX_ORDINARY_COST: f64 = 1e6;
const MIN_PENALTY_RATIO: f64 = 1e4;

/// The problem as the simplex sees it: `A x + s = 0`, with the columns followed by one logical
/// variable `s` per row.
#[derive(Clone, Debug)]
pub struct ScaledProblem {
    pub problem: Problem,
    pub columns: SparseMatrix,
    /// Unscaled value over scaled value, by variable. Negative for the logicals.
    pub scales: Vec<f64>,
    /// Unscaled objective over scaled objective.
    pub objective_scale: f64,
    /// Whether the lower quartile of the costs exceeds `MAX_ORDINARY_COST`.
    pub are_most_costs_penalties: bool,
    /// By variable.
    pub costs: Vec<f64>,
}

fn round_to_power_of_two(value: f64) -> f64 {
    if value.is_normal() { value.log2().round().clamp(-60.0, 60.0).exp2() } else { 1.0 }
}

fn select_lower_quartile(values: &mut [f64]) -> Option<f64> {
    let index = values.len() / 4;
    (!values.is_empty()).then(|| *values.select_nth_unstable_by(index, f64::total_cmp).1)
}

/// Returns the smallest and the largest scaled magnitude in `vector`.
fn get_magnitude_range(vector: SparseVector, scales: &[f64]) -> (f64, f64) {
    vector.iter().fold((f64::INFINITY, 0.0), |(smallest, largest), (index, value)| {
        let magnitude = (value * scales[index]).abs();
        (magnitude.min(smallest), magnitude.max(largest))
    })
}

/// Returns the factors that bring the geometric mean of the extremes of each vector to 1.
fn compute_geometric_factors(matrix: &SparseMatrix, scales: &[f64]) -> Vec<f64> {
    let compute_factor = |index| match get_magnitude_range(matrix.get_vector(index), scales) {
        (_, 0.0) => 1.0,
        // The floor keeps one negligible entry from distorting the others.
        (smallest, largest) => 1.0 / (smallest.max(1e-8 * largest) * largest).sqrt(),
    };
    (0..matrix.vector_count()).map(compute_factor).collect()
}

/// Returns the factors that bring the largest entry of each vector to 1.
fn compute_equilibration_factors(matrix: &SparseMatrix, scales: &[f64]) -> Vec<f64> {
    let maxima = (0..matrix.vector_count())
        .map(|index| get_magnitude_range(matrix.get_vector(index), scales).1);
    maxima.map(|largest| if largest > 0.0 { 1.0 / largest } else { 1.0 }).collect()
}

/// Geometric scaling, then equilibration. Models of mostly unit entries keep them, for faster pricing.
pub fn compute_column_scales(problem: &Problem) -> Vec<f64> {
    let mut scales = vec![1.0; problem.column_count()];
    let is_well_scaled = (0..problem.row_count()).all(|row| {
        let (smallest, largest) = get_magnitude_range(problem.get_row(row), &scales);
        largest <= 64.0 * smallest
    });
    if is_well_scaled {
        return scales;
    }
    for _ in 0..GEOMETRIC_PASS_COUNT {
        let row_factors = compute_geometric_factors(&problem.rows, &scales);
        scales = compute_geometric_factors(&problem.columns, &row_factors);
    }
    let row_factors = compute_equilibration_factors(&problem.rows, &scales);
    scales = compute_equilibration_factors(&problem.columns, &row_factors);
    // Any common factor is arbitrary. Leave the median column unscaled.
    let median = *scales.clone().select_nth_unstable_by(scales.len() / 2, f64::total_cmp).1;
    let round_scale = |scale: f64| match scale / median {
        0.4..=2.5 => 1.0,
        relative => round_to_power_of_two(relative),
    };
    scales.into_iter().map(round_scale).collect()
}

impl ScaledProblem {
    /// Scales the columns by `column_scales`, and each row to a largest entry near 1.
    pub fn new(problem: &Problem, column_scales: &[f64]) -> Self {
        let row_scales = (0..problem.row_count()).map(|row| {
            match get_magnitude_range(problem.get_row(row), column_scales) {
                (1.0, ..=8.0) => -1.0,
                (_, largest) => -round_to_power_of_two(largest),
            }
        });
        let scales: Vec<f64> = column_scales.iter().copied().chain(row_scales).collect();
        let mut columns = problem.columns.clone();
        if scales.iter().any(|scale| scale.abs() != 1.0) {
            let row_scales = &scales[problem.column_count()..];
            let scale_column = |column: usize| {
                let entries = problem.get_column(column).iter();
                entries.map(move |(row, value)| value * column_scales[column] / -row_scales[row])
            };
            columns.values = (0..problem.column_count()).flat_map(scale_column).collect();
        }
        let mut scaled = Self {
            problem: problem.clone(),
            columns,
            scales,
            objective_scale: 1.0,
            are_most_costs_penalties: false,
            costs: vec![],
        };
        scaled.scale_costs();
        scaled
    }

    /// Derives `costs` from `problem.objective`, with a typical magnitude near 1.
    pub fn scale_costs(&mut self) {
        self.costs = self.problem.objective.iter().zip(&self.scales).map(|(c, s)| c * s).collect();
        let mut magnitudes: Vec<f64> =
            self.costs.iter().filter(|&&cost| cost != 0.0).map(|cost| cost.abs()).collect();
        // The lower quartile: penalty costs must not push the others below the dual tolerance.
        let largest = magnitudes.iter().copied().fold(0.0, f64::max);
        let mut quartile = select_lower_quartile(&mut magnitudes).unwrap_or(1.0);
        self.are_most_costs_penalties = quartile > MAX_ORDINARY_COST;
        if self.are_most_costs_penalties {
            magnitudes.retain(|&magnitude| magnitude * MIN_PENALTY_RATIO < quartile);
            quartile = select_lower_quartile(&mut magnitudes).unwrap_or(quartile);
        }
        self.objective_scale = round_to_power_of_two(quartile.max(1e-6 * largest));
        self.costs.iter_mut().for_each(|cost| *cost /= self.objective_scale);
        self.costs.resize(self.scales.len(), 0.0);
    }

    #[inline]
    pub fn scale_bounds(&self, variable: usize, lower: f64, upper: f64) -> (f64, f64) {
        let is_fixed = lower == upper;
        let lower = if lower <= -INFINITE_BOUND && !is_fixed { f64::NEG_INFINITY } else { lower };
        let upper = if upper >= INFINITE_BOUND && !is_fixed { f64::INFINITY } else { upper };
        let factor = 1.0 / self.scales[variable];
        if factor > 0.0 {
            (lower * factor, upper * factor)
        } else {
            (upper * factor, lower * factor)
        }
    }

    /// Writes the unscaled form of the row multipliers `scaled`, times `factor`, to `unscaled`.
    pub fn unscale_multipliers(&self, scaled: &[f64], factor: f64, unscaled: &mut [f64]) {
        let row_scales = &self.scales[self.problem.column_count()..];
        for (target, (value, scale)) in unscaled.iter_mut().zip(scaled.iter().zip(row_scales)) {
            *target = -factor * value / scale;
        }
    }

    /// Calls `visit(row, value)` for each entry in the column of `variable`.
    #[inline(always)]
    pub fn visit_column(&self, variable: usize, mut visit: impl FnMut(usize, f64)) {
        match variable.checked_sub(self.columns.vector_count()) {
            Some(row) => visit(row, 1.0),
            None => {
                self.columns.get_vector(variable).iter().for_each(|(row, value)| visit(row, value))
            }
        }
    }
}
