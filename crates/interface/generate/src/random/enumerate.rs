//! The oracle: enumeration of the integer columns, with an exact LP over the continuous ones.
//!
//! Floating point only skips assignments that fail by a wide margin. Every decision that is close
//! is made in rational arithmetic, without any tolerance.

use dashu_ratio::RBig;
use shunter_model::{Problem, SparseVector};

use super::exact_lp::{Inequality, LpAnswer, solve_exact_lp};
use crate::planted::to_rational;

/// Far above the rounding error of a sum of a few hundred terms, relative to their magnitudes.
const ROUNDING_MARGIN: f64 = 1e-11;

/// The exact answer for a [`Problem`], which is a minimization.
#[derive(Clone, Debug, PartialEq)]
pub enum Answer {
    Infeasible,
    /// Feasible, with no lower bound on the objective.
    Unbounded,
    Optimal(Optimum),
}

/// An optimal point and its objective, offset included; each number is rounded to the nearest `f64`.
#[derive(Clone, Debug, PartialEq)]
pub struct Optimum {
    pub objective: f64,
    pub values: Vec<f64>,
}

impl Answer {
    pub fn into_optimum(self) -> Option<Optimum> {
        match self {
            Self::Optimal(optimum) => Some(optimum),
            Self::Infeasible | Self::Unbounded => None,
        }
    }
}

/// Solves any small problem exactly.
///
/// # Panics
/// If an integer column has an infinite bound that no single row makes finite.
pub fn solve_by_enumeration(problem: &Problem) -> Answer {
    let mut best: Option<(RBig, Optimum)> = None;
    let mut is_unbounded = false;
    let objective =
        (problem.objective.iter().copied().enumerate()).filter(|&(_, cost)| cost != 0.0);
    visit_assignments(problem, &mut |lower, upper| {
        let minimum = bound_sum(objective.clone(), lower, upper).0 + problem.objective_offset;
        let is_worse = best.as_ref().is_some_and(|(_, optimum)| {
            minimum > optimum.objective + ROUNDING_MARGIN * optimum.objective.abs()
        });
        if is_unbounded || is_worse {
            return;
        }
        match complete_assignment(problem, lower) {
            LpAnswer::Infeasible => {}
            LpAnswer::Unbounded => is_unbounded = true,
            LpAnswer::Optimal(values) => {
                let value = objective
                    .clone()
                    .fold(to_rational(problem.objective_offset), |sum, (column, cost)| {
                        sum + to_rational(cost) * &values[column]
                    });
                if best.as_ref().is_none_or(|(best_value, _)| value < *best_value) {
                    let values = values.iter().map(|value| value.to_f64().value()).collect();
                    let optimum = Optimum { objective: value.to_f64().value(), values };
                    best = Some((value, optimum));
                }
            }
        }
    });
    match best {
        _ if is_unbounded => Answer::Unbounded,
        Some((_, optimum)) => Answer::Optimal(optimum),
        None => Answer::Infeasible,
    }
}

/// Returns every feasible point of a pure integer problem.
pub fn enumerate_feasible_points(problem: &Problem) -> Vec<Vec<f64>> {
    assert!(problem.is_integer.iter().all(|&is_integer| is_integer), "a column is continuous");
    let mut points = Vec::new();
    visit_assignments(problem, &mut |values, _| {
        if !matches!(complete_assignment(problem, values), LpAnswer::Infeasible) {
            points.push(values.to_vec());
        }
    });
    points
}

/// Returns an interval that contains the sum of `terms` for all points within the bounds.
fn bound_sum(
    terms: impl Iterator<Item = (usize, f64)>,
    lower: &[f64],
    upper: &[f64],
) -> (f64, f64) {
    terms.fold((0.0, 0.0), |(minimum, maximum), (column, coefficient)| {
        let (a, b) = (coefficient * lower[column], coefficient * upper[column]);
        let (low, high) = (a.min(b), a.max(b));
        (minimum + low - ROUNDING_MARGIN * low.abs(), maximum + high + ROUNDING_MARGIN * high.abs())
    })
}

/// Calls `visit(lower, upper)` with the integer columns fixed, at least for every feasible assignment.
fn visit_assignments(problem: &Problem, visit: &mut dyn FnMut(&[f64], &[f64])) {
    let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
    for column in (0..problem.column_count()).filter(|&column| problem.is_integer[column]) {
        for (row, coefficient) in problem.get_column(column).iter() {
            let others = problem.get_row(row).iter().filter(|&(other, _)| other != column);
            let (minimum, maximum) = bound_sum(others, &lower, &upper);
            let a = (problem.row_lower[row] - maximum) / coefficient;
            let b = (problem.row_upper[row] - minimum) / coefficient;
            lower[column] = lower[column].max(a.min(b).floor());
            upper[column] = upper[column].min(a.max(b).ceil());
        }
        (lower[column], upper[column]) = (lower[column].ceil(), upper[column].floor());
        assert!(
            (upper[column] - lower[column]).is_finite(),
            "integer column {column} is unbounded"
        );
    }
    visit_from_column(problem, 0, &mut lower, &mut upper, visit);
}

fn visit_from_column(
    problem: &Problem,
    first_column: usize,
    lower: &mut [f64],
    upper: &mut [f64],
    visit: &mut dyn FnMut(&[f64], &[f64]),
) {
    let Some(column) = (first_column..lower.len()).find(|&column| problem.is_integer[column])
    else {
        return visit(lower, upper);
    };
    let domain = (lower[column], upper[column]);
    for value in domain.0 as i64..=domain.1 as i64 {
        (lower[column], upper[column]) = (value as f64, value as f64);
        let may_be_feasible = problem.get_column(column).iter().all(|(row, _)| {
            let (minimum, maximum) = bound_sum(problem.get_row(row).iter(), lower, upper);
            minimum <= problem.row_upper[row] && maximum >= problem.row_lower[row]
        });
        if may_be_feasible {
            visit_from_column(problem, column + 1, lower, upper, visit);
        }
    }
    (lower[column], upper[column]) = domain;
}

/// Optimizes the continuous columns, with the integer columns at their entries of `assignment`.
fn complete_assignment(problem: &Problem, assignment: &[f64]) -> LpAnswer {
    let continuous: Vec<usize> =
        (0..problem.column_count()).filter(|&column| !problem.is_integer[column]).collect();
    let mut inequalities = Vec::new();
    let mut add_range = |vector: SparseVector, lower: f64, upper: f64| {
        let mut coefficients = vec![RBig::ZERO; continuous.len()];
        let mut constant = RBig::ZERO;
        for (column, value) in vector.iter() {
            match continuous.binary_search(&column) {
                Ok(index) => coefficients[index] = to_rational(value),
                Err(_) => constant += to_rational(value) * to_rational(assignment[column]),
            }
        }
        if lower.is_finite() {
            let coefficients = coefficients.iter().map(|value| -value).collect();
            inequalities.push(Inequality { coefficients, limit: &constant - to_rational(lower) });
        }
        if upper.is_finite() {
            inequalities.push(Inequality { coefficients, limit: to_rational(upper) - constant });
        }
    };
    for row in 0..problem.row_count() {
        add_range(problem.get_row(row), problem.row_lower[row], problem.row_upper[row]);
    }
    for &column in &continuous {
        let unit = SparseVector { indices: &[column as u32], values: &[1.0] };
        add_range(unit, problem.column_lower[column], problem.column_upper[column]);
    }
    let costs: Vec<RBig> =
        continuous.iter().map(|&column| to_rational(problem.objective[column])).collect();
    match solve_exact_lp(&costs, inequalities) {
        LpAnswer::Optimal(lp_values) => LpAnswer::Optimal(
            (0..problem.column_count())
                .map(|column| match continuous.binary_search(&column) {
                    Ok(index) => lp_values[index].clone(),
                    Err(_) => to_rational(assignment[column]),
                })
                .collect(),
        ),
        answer => answer,
    }
}
