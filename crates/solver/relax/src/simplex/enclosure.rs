//! Encloses multipliers under which chosen basic columns have a reduced cost of exactly 0.
//!
//! Let the rows of `R` be those of the computed basis inverse for these columns, `d` their reduced costs,
//! and `M = A^T R^T` on them. If `|I - M| < 1`, then `M t = d` has a solution near `d`, and adding
//! `R^T t` to the multipliers cancels `d` (Jansson). Unlike rational elimination, this stays cheap for
//! hundreds of coupled free columns. It cannot show that a further, nonbasic column has a reduced cost of 0.

use shunter_model::{Problem, compute_decimal_residual};

use super::Simplex;
use crate::{
    CompensatedSum, ProductSum,
    certifier::{EnclosedMultipliers, is_multiplier_kept},
    exact::{NOISE_SHARE, charge_work},
    get_rounding_error_factor,
};

/// This many floating-point products cost as much as one word of rational arithmetic.
const PRODUCTS_PER_WORD: usize = 200;
/// The largest `|I - M|` that is used.
const MAX_CONTRACTION: f64 = 0.5;
/// Covers the rounding of the error bounds themselves.
const ERROR_FACTOR: f64 = 1.01;

/// Returns the reduced cost of `column` under the decimal data, and its error.
fn compute_reduced_cost(
    problem: &Problem,
    column: usize,
    cost_factor: f64,
    multipliers: &[f64],
) -> (f64, f64) {
    let (mut sum, mut residual_magnitude) = (CompensatedSum::default(), 0.0);
    let terms = problem.get_column(column).iter().map(|(row, value)| (value, -multipliers[row]));
    for (datum, factor) in terms.chain([(problem.objective[column], cost_factor)]) {
        let Some(residual) = compute_decimal_residual(datum) else {
            sum.add_decimal_product(datum, factor);
            continue;
        };
        sum.add_product(datum, factor);
        sum.add_product(residual, factor);
        residual_magnitude += (residual * factor).abs();
    }
    let (value, error) = sum.get_value_and_error();
    (value, error + 4.0 * f64::EPSILON * residual_magnitude)
}

impl Simplex {
    /// Corrects the last certified multipliers for the basic `columns`. `cost_factor` is 1 for a dual
    /// vector and 0 for a ray.
    pub(super) fn enclose_multipliers(
        &mut self,
        columns: &[usize],
        cost_factor: f64,
        remaining_work: &mut usize,
    ) -> Option<EnclosedMultipliers> {
        let (problem, mut start) =
            (self.scaled.problem.clone(), self.certifier.get_multipliers().to_vec());
        let largest = start.iter().fold(0.0, |largest, value| value.abs().max(largest));
        start
            .iter_mut()
            .filter(|value| value.abs() <= NOISE_SHARE * largest)
            .for_each(|x| *x = 0.0);
        let is_equality = |row: usize| problem.row_lower[row] == problem.row_upper[row];
        let mut indices = vec![None; problem.column_count()];
        columns.iter().enumerate().for_each(|(index, &column)| indices[column] = Some(index));
        let costs = Vec::from_iter(
            columns
                .iter()
                .map(|&column| compute_reduced_cost(&problem, column, cost_factor, &start)),
        );
        // By row: `R^T d`, and the absolute sums of `R`. By column: the absolute sums of `I - M`.
        let (mut shifts, mut weights) = (vec![0.0; start.len()], vec![0.0; start.len()]);
        let mut defects = vec![0.0; columns.len()];
        let (mut products, mut touched) = (vec![(0.0, 0.0); columns.len()], Vec::new());
        let (error_factor, mut solved_count) = (get_rounding_error_factor(start.len() + 2), 0);
        self.ensure_factorized();
        for position in 0..start.len() {
            let variable = self.basic_variables[position] as usize;
            let Some(&Some(own_index)) = indices.get(variable) else { continue };
            products[own_index] = (-1.0, 1.0);
            touched.push(own_index);
            let mut product_count = 0;
            for (row, value) in self.get_tableau_multipliers(position) {
                if start[row] == 0.0 && !is_equality(row) {
                    continue;
                }
                shifts[row] += value * costs[own_index].0;
                weights[row] += value.abs();
                product_count += 4 + problem.get_row(row).len();
                for (column, coefficient) in problem.get_row(row).iter() {
                    let Some(index) = indices[column] else { continue };
                    let (sum, magnitude) = &mut products[index];
                    touched.extend((*magnitude == 0.0).then_some(index));
                    *sum += value * coefficient;
                    *magnitude += (value * coefficient).abs();
                }
            }
            for index in touched.drain(..) {
                let (sum, magnitude) = std::mem::take(&mut products[index]);
                defects[index] += sum.abs() + error_factor * magnitude;
            }
            charge_work(remaining_work, 1 + product_count / PRODUCTS_PER_WORD)?;
            solved_count += 1;
        }
        // A NaN fails the comparison.
        (solved_count == columns.len() && defects.iter().all(|&x| x <= MAX_CONTRACTION))
            .then_some(())?;
        let largest_cost = costs.iter().fold(0.0, |x, (cost, error)| (cost.abs() + error).max(x));
        let step_error = (costs.iter().zip(&defects))
            .map(|((cost, error), defect)| {
                error + error_factor * cost.abs() + defect * largest_cost / (1.0 - MAX_CONTRACTION)
            })
            .fold(0.0, f64::max);
        let (mut multipliers, mut radii) = (start.clone(), vec![0.0; start.len()]);
        for row in (0..start.len()).filter(|&row| weights[row] != 0.0) {
            let value = start[row] + shifts[row];
            multipliers[row] = if is_multiplier_kept(value) { value } else { 0.0 };
            let rounding_error = f64::EPSILON * value.abs() + (value - multipliers[row]).abs();
            radii[row] = ERROR_FACTOR * (step_error * weights[row] + rounding_error);
            let keeps_sign = multipliers[row] * start[row].signum() > radii[row];
            (radii[row].is_finite() && (keeps_sign || is_equality(row))).then_some(())?;
        }
        let (mut lower, mut upper) = (self.column_lower.clone(), self.column_upper.clone());
        columns.iter().for_each(|&column| (lower[column], upper[column]) = (0.0, 0.0));
        Some(EnclosedMultipliers { multipliers, radii, lower, upper })
    }
}
