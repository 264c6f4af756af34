//! Bounds on one column that are linear in one integer column.

use shunter_model::Problem;
use shunter_presolve::Implication;

use crate::{accumulator::Inequality, point::Point};

/// `sign * x <= coefficient * y + constant` for the integer column `y`.
#[derive(Clone, Copy, Debug)]
pub struct VariableBound {
    pub column: usize,
    pub sign: f64,
    pub integer_column: usize,
    pub coefficient: f64,
    pub constant: f64,
}

impl VariableBound {
    pub fn get_slack(&self, point: &Point) -> f64 {
        self.coefficient * point.variables[self.integer_column].value + self.constant
            - self.sign * point.variables[self.column].value
    }

    pub fn to_inequality(self) -> Inequality {
        Inequality {
            terms: vec![(self.column, self.sign), (self.integer_column, -self.coefficient)],
            upper: self.constant,
        }
    }
}

/// Collects the variable bounds on non-binary columns from rows of length 2 and from implications.
pub fn collect_variable_bounds(
    problem: &Problem,
    implications: &[Implication],
) -> Vec<VariableBound> {
    let mut bounds = Vec::new();
    for row in (0..problem.row_count()).filter(|&row| problem.get_row(row).len() == 2) {
        let entries: Vec<_> = problem.get_row(row).iter().collect();
        for ((column, value), (integer_column, integer_value)) in
            [(entries[0], entries[1]), (entries[1], entries[0])]
        {
            let is_binary = problem.is_integer[column]
                && problem.column_upper[column] - problem.column_lower[column] <= 1.0;
            for (sign, side) in [(1.0, problem.row_upper[row]), (-1.0, -problem.row_lower[row])] {
                if problem.is_integer[integer_column] && !is_binary && side.is_finite() {
                    let weight = -sign * integer_value;
                    let (coefficient, constant) = (weight / value.abs(), side / value.abs());
                    bounds.push(VariableBound {
                        column,
                        sign: sign * value.signum(),
                        integer_column,
                        coefficient,
                        constant,
                    });
                }
            }
        }
    }
    for &Implication { literal, column, is_upper, bound } in implications {
        let column = column as usize;
        let (sign, global) = if is_upper {
            (1.0, problem.column_upper[column])
        } else {
            (-1.0, -problem.column_lower[column])
        };
        let (if_false, if_true) =
            if literal.get_value() { (global, sign * bound) } else { (sign * bound, global) };
        if global.abs() <= 1e7 && sign * bound < global {
            let (integer_column, coefficient) = (literal.get_column(), if_true - if_false);
            bounds.push(VariableBound {
                column,
                sign,
                integer_column,
                coefficient,
                constant: if_false,
            });
        }
    }
    bounds
}

/// The tightest variable bound on each side of each column at one point.
pub struct TightestBounds<'a>(Vec<[Option<&'a VariableBound>; 2]>);

impl<'a> TightestBounds<'a> {
    /// Keeps only the variable bounds that are at least as tight as the simple bound.
    pub fn new(bounds: &'a [VariableBound], point: &Point) -> Self {
        let mut tightest = vec![[None::<&VariableBound>; 2]; point.problem.column_count()];
        for bound in bounds {
            let (variable, integer) =
                (&point.variables[bound.column], &point.variables[bound.integer_column]);
            let simple_slack = if bound.sign > 0.0 {
                variable.upper - variable.value
            } else {
                variable.value - variable.lower
            };
            let best = &mut tightest[bound.column][usize::from(bound.sign > 0.0)];
            let get_key = |bound: &VariableBound| {
                bound.get_slack(point).max(0.0) - 1e-9 * bound.coefficient.abs().min(100.0)
            };
            if integer.lower < integer.upper
                && bound.get_slack(point) <= simple_slack + 1e-9
                && best.is_none_or(|best| get_key(bound) < get_key(best))
            {
                *best = Some(bound);
            }
        }
        Self(tightest)
    }

    /// Returns the upper bound on `sign * variable`.
    pub fn get_bound(&self, variable: usize, sign: f64) -> Option<&'a VariableBound> {
        self.0.get(variable)?[usize::from(sign > 0.0)]
    }

    /// Returns the distance of `sign * variable` from its simple or variable upper bound.
    pub fn get_slack(&self, point: &Point, variable: usize, sign: f64) -> f64 {
        let state = &point.variables[variable];
        let simple_slack =
            if sign > 0.0 { state.upper - state.value } else { state.value - state.lower };
        self.get_bound(variable, sign).map_or(simple_slack, |bound| bound.get_slack(point)).max(0.0)
    }
}
