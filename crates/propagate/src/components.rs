//! Finds the continuous columns whose tolerance can decide whether integer values are feasible.
//!
//! With the integer columns fixed, the problem falls into *components* of continuous columns that rows
//! connect. A component is infeasible by a multiple of the resolution of its data, so the tolerance
//! matters only if it can add up to that resolution. Each component is judged by itself.

use shunter_model::{FEASIBILITY_TOLERANCE, Problem, is_integer};

/// Chains of rows with larger continuous coefficients can defeat integer data too.
pub(crate) const MAX_AMPLIFICATION: f64 = 500.0;

/// Returns the largest power of ten from 1e-5 to 1 that divides `value` up to floating-point noise, or
/// 0 if there is none.
fn find_resolution(value: f64) -> f64 {
    if is_integer(value) || value.abs() > 1e11 {
        return 1.0;
    }
    let is_multiple = |scale: &f64| {
        let multiple = value.abs() * scale;
        ((multiple + 0.5) as i64 as f64 - multiple).abs() <= 4.0 * f64::EPSILON * multiple
    };
    [1.0, 1e1, 1e2, 1e3, 1e4, 1e5].into_iter().find(is_multiple).map_or(0.0, f64::recip)
}

/// The data of a component, with each row scaled to integer coefficients on its continuous columns.
#[derive(Clone, Copy)]
struct Component {
    nonzero_count: usize,
    has_fraction: bool,
    has_large_coefficient: bool,
    /// Whether the tolerance of a single row reaches the resolution of integer data.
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
        let entries = problem.get_row(row).iter();
        let continuous = entries.clone().filter(|entry| !problem.is_integer[entry.0]);
        let (mut smallest, mut largest, mut weight) = (f64::INFINITY, 0.0f64, 1.0);
        let (mut decimal_unit, mut bound_resolution) = (1.0f64, 1.0f64);
        for (column, value) in continuous {
            (smallest, largest) = (smallest.min(value.abs()), largest.max(value.abs()));
            (weight, decimal_unit) =
                (weight + value.abs(), decimal_unit.min(find_resolution(value)));
            bound_resolution = bound_resolution
                .min(find_resolution(problem.column_lower[column]))
                .min(find_resolution(problem.column_upper[column]));
            self.nonzero_count += 1;
        }
        let find_side_resolution = |unit: f64| {
            let coefficients = entries.clone().filter(|entry| problem.is_integer[entry.0]);
            let sides = [problem.row_lower[row], problem.row_upper[row]];
            let values = coefficients.map(|entry| entry.1).chain(sides);
            values.map(|value| find_resolution(value / unit)).fold(1.0, f64::min)
        };
        let (tolerance, side_resolution) =
            (FEASIBILITY_TOLERANCE * weight, find_side_resolution(1.0));
        let resolution = side_resolution.min(decimal_unit * bound_resolution);
        self.has_fraction |= resolution < 1.0;
        self.has_large_coefficient |= largest > MAX_AMPLIFICATION;
        self.has_fine_row |= tolerance >= 1.0;
        let (unit, scaled_resolution) = if decimal_unit == 0.0 {
            (1.0, 0.0)
        } else if smallest == largest && find_side_resolution(largest) == 1.0 {
            (largest, bound_resolution)
        } else {
            (decimal_unit, resolution / decimal_unit)
        };
        self.resolution = self.resolution.min(scaled_resolution);
        self.total_tolerance += tolerance / unit;
        self.coefficient_product *= largest / unit;
        self.smallest_factor = self.smallest_factor.min(largest / unit);
    }

    /// Returns whether the tolerances cannot add up to the resolution.
    fn is_separated(&self) -> bool {
        // Estimates the largest multiplier of an integer combination of the rows.
        let amplification = self.coefficient_product / self.smallest_factor;
        self.nonzero_count > 0 && self.resolution > 2.0 * amplification * self.total_tolerance
    }

    fn is_sensitive(&self) -> bool {
        self.has_fine_row || self.has_large_coefficient || self.has_fraction
    }
}

/// Sets `flags` for the columns of each component in which the tolerance can matter, and clears them
/// where it cannot.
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
        let is_separated = component.is_separated();
        if is_separated || component.is_sensitive() {
            columns.iter().for_each(|&column| flags[column] = !is_separated);
        }
    }
}
