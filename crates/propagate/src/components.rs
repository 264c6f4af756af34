//! Finds the continuous columns whose tolerance can decide whether integer values are feasible.
//!
//! With the integer columns fixed, the problem falls into *components* of continuous columns that rows
//! connect. A component is infeasible by a multiple of the resolution of its data, so the tolerance
//! matters only if it can add up to that resolution. Each component is judged by itself.

use shunter_model::{FEASIBILITY_TOLERANCE, Problem, is_integer};

/// Chains of rows with larger continuous coefficients can defeat integer data too.
pub(crate) const MAX_AMPLIFICATION: f64 = 500.0;
/// In a component with more nonzeros, only the tolerance of single rows is compared with the data.
const MAX_CHAINED_NONZERO_COUNT: usize = 5000;
/// The allowance in that comparison for the tolerance of neighbouring rows.
const ROW_SAFETY_FACTOR: f64 = 100.0;

/// Returns the largest power of ten from 1e-5 to 1 that divides `value`, or 0 if there is none.
fn find_resolution(value: f64) -> f64 {
    if is_integer(value) || value.abs() > 1e11 {
        return 1.0;
    }
    let is_multiple =
        |scale: &f64| (value.abs() * scale + 0.5) as i64 as f64 / scale == value.abs();
    [1e1, 1e2, 1e3, 1e4, 1e5].into_iter().find(is_multiple).map_or(0.0, f64::recip)
}

/// The data of a component, with each row scaled to integer coefficients on its continuous columns.
#[derive(Clone, Copy)]
struct Component {
    nonzero_count: usize,
    has_fraction: bool,
    has_large_coefficient: bool,
    /// Whether the tolerance of a single row comes near the resolution of its data.
    has_fine_row: bool,
    /// Divides all bounds, sides and terms of integer columns.
    resolution: f64,
    total_tolerance: f64,
    /// The product and the minimum, over the rows, of the largest continuous coefficient.
    coefficient_product: f64,
    smallest_factor: f64,
}

impl Component {
    const EMPTY: Self = Self {
        nonzero_count: 0,
        has_fraction: false,
        has_large_coefficient: false,
        has_fine_row: false,
        resolution: 1.0,
        total_tolerance: 0.0,
        coefficient_product: 1.0,
        smallest_factor: f64::INFINITY,
    };

    fn add_row(&mut self, problem: &Problem, row: usize) {
        let mut side_resolution =
            find_resolution(problem.row_lower[row]).min(find_resolution(problem.row_upper[row]));
        let (mut unit, mut bound_resolution) = (1.0f64, 1.0f64);
        let (mut largest, mut weight) = (0.0f64, 1.0);
        for (column, value) in problem.get_row(row).iter() {
            if problem.is_integer[column] {
                side_resolution = side_resolution.min(find_resolution(value));
                continue;
            }
            unit = unit.min(find_resolution(value));
            (largest, weight) = (largest.max(value.abs()), weight + value.abs());
            bound_resolution = bound_resolution
                .min(find_resolution(problem.column_lower[column]))
                .min(find_resolution(problem.column_upper[column]));
            self.nonzero_count += 1;
        }
        let (tolerance, factor) = (FEASIBILITY_TOLERANCE * weight, largest / unit);
        let resolution = side_resolution.min(unit * bound_resolution);
        self.has_fraction |= resolution < 1.0;
        self.has_large_coefficient |= largest > MAX_AMPLIFICATION;
        // A row with longer numbers carries its tolerance anyway.
        let safety_factor = if side_resolution < 1.0 { ROW_SAFETY_FACTOR } else { 1.0 };
        self.has_fine_row |= resolution > 0.0 && side_resolution <= safety_factor * tolerance;
        self.resolution = if unit > 0.0 { self.resolution.min(resolution / unit) } else { 0.0 };
        self.total_tolerance += tolerance / unit;
        self.coefficient_product *= factor;
        self.smallest_factor = self.smallest_factor.min(factor);
    }

    fn is_sensitive(&self, problem: &Problem) -> bool {
        // Estimates the largest multiplier of an integer combination of the rows.
        let amplification = self.coefficient_product / self.smallest_factor;
        let is_separated = self.resolution > 2.0 * amplification * self.total_tolerance;
        // Many large models have such integer data, and need the reductions.
        let is_small = problem.nonzero_count() <= MAX_CHAINED_NONZERO_COUNT;
        !is_separated
            && (self.has_fine_row
                || self.has_large_coefficient && is_small
                || self.has_fraction && self.nonzero_count <= MAX_CHAINED_NONZERO_COUNT)
    }
}

/// Sets `flags` for the columns of each component in which the tolerance can matter.
pub(crate) fn mark_sensitive_components(problem: &Problem, flags: &mut [bool]) {
    let mut is_visited = problem.is_integer.to_vec();
    let (mut is_row_visited, mut columns) = (vec![false; problem.row_count()], Vec::new());
    for first_column in 0..problem.column_count() {
        if std::mem::replace(&mut is_visited[first_column], true) {
            continue;
        }
        let (mut component, mut next_index) = (Component::EMPTY, 0);
        columns.clear();
        columns.push(first_column);
        while let Some(&column) = columns.get(next_index) {
            next_index += 1;
            for (row, _) in problem.get_column(column).iter() {
                let is_free =
                    problem.row_lower[row].is_infinite() && problem.row_upper[row].is_infinite();
                if !std::mem::replace(&mut is_row_visited[row], true) && !is_free {
                    component.add_row(problem, row);
                    let others = problem.get_row(row).iter().map(|entry| entry.0);
                    columns.extend(
                        others.filter(|&other| !std::mem::replace(&mut is_visited[other], true)),
                    );
                }
            }
        }
        if component.is_sensitive(problem) {
            columns.iter().for_each(|&column| flags[column] = true);
        }
    }
}
