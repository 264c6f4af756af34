//! The table of allowances. `journal/decisions/canonical-model.md` has the measurements behind its constants.

use std::{collections::HashSet, sync::OnceLock};

use super::{
    AllowanceOptions,
    components::Components,
    digits::{Digits, compute_relative_error, has_more_places, is_margin},
};
use crate::{Logic, Problem, activity::DecimalSum, add_decimals, is_integer};

/// No allowance of the table is larger, and `check` accepts a violation of this size.
pub const MAX_ALLOWANCE: f64 = 1e-6;
/// Twice this is below the margin of a strict inequality, such as 0.150001.
const ROUNDING_ALLOWANCE: f64 = 4.99e-7;
/// Leaves 1e-9 for the arithmetic of another program's check at 1e-6.
const EQUATION_ALLOWANCE: f64 = 9.99e-7;
const NOISE_ALLOWANCE: f64 = 1e-8;
/// A side or the coefficient of an integer column with a larger relative error has too few digits to be rounded.
const MAX_CAPACITY_ERROR: f64 = 1e-6;
/// The same for the coefficient of a continuous column: the largest error at 8 significant digits.
const MAX_DEMAND_ERROR: f64 = 5e-8;
/// The side of a row with integer activities is an integer if it is this close to one.
const INTEGER_SIDE_NOISE: f64 = 1e-9;
/// A job's own solution meets the canonical sides only up to these errors, and may be fixed again.
const ABSOLUTE_FIXING_ERROR: f64 = 1e-10;
const RELATIVE_FIXING_ERROR: f64 = 1e-15;

pub(super) struct AllowanceRule<'a> {
    /// The rows of indicators have their sides.
    problem: &'a Problem,
    logic: &'a Logic,
    feasibility_tolerance: Option<f64>,
    /// By column: its fixing, or else the value of a continuous column with equal bounds.
    fixed_values: Vec<Option<f64>>,
    /// By column: the class of a fixed continuous value, and otherwise `Short`.
    fixed_digits: Vec<Digits>,
    components: OnceLock<Components>,
    /// By column: the largest relative error of a capacity in its component.
    capacity_errors: OnceLock<Vec<f64>>,
    /// By column: 1 if its component has a slightly violated row with only fixed columns, and otherwise 0.
    fixed_row_violations: OnceLock<Vec<f64>>,
}

impl<'a> AllowanceRule<'a> {
    pub fn new(problem: &'a Problem, logic: &'a Logic, options: &AllowanceOptions) -> Self {
        let mut fixed_values = Vec::from_iter((0..problem.column_count()).map(|column| {
            let lower = problem.column_lower[column];
            (lower == problem.column_upper[column] && !problem.is_integer[column]).then_some(lower)
        }));
        for &(column, value) in &options.fixings {
            fixed_values[column] = Some(value);
        }
        let mut fixed_digits =
            Vec::from_iter(fixed_values.iter().copied().map(Digits::classify_numbers));
        // The values of one file are rounded alike, also those whose last digits happen to be 0.
        let file_digits = Digits::classify_numbers(options.fixings.iter().map(|&(_, value)| value));
        for &(column, _) in options.fixings.iter().filter(|&&(_, value)| has_more_places(value, 2))
        {
            fixed_digits[column] = file_digits;
        }
        Self {
            problem,
            logic,
            feasibility_tolerance: options.feasibility_tolerance,
            fixed_values,
            fixed_digits,
            components: OnceLock::new(),
            capacity_errors: OnceLock::new(),
            fixed_row_violations: OnceLock::new(),
        }
    }

    /// Returns the canonical sides of `row`.
    pub fn widen_row(&self, row: usize) -> (f64, f64) {
        let sides @ [lower, upper] = [self.problem.row_lower[row], self.problem.row_upper[row]];
        let fixed_digits = self.iterate_columns(row).map(|column| self.fixed_digits[column]).max();
        let fixed_digits = fixed_digits.unwrap_or(Digits::Short);
        let mut allowances = match self.feasibility_tolerance {
            Some(tolerance) => [tolerance; 2],
            None if self.problem.has_integer_activity(row) => {
                return sides.map(snap_integer_side).into();
            }
            None if self.iterate_columns(row).all(|column| self.problem.is_integer[column]) => {
                self.compute_integer_allowances(row, sides)
            }
            None => self.compute_continuous_allowances(row, sides, fixed_digits),
        };
        if fixed_digits != Digits::Short {
            let error = self.bound_fixing_error(row);
            allowances = allowances.map(|value| (value + error).min(MAX_ALLOWANCE).max(value));
        }
        (add_decimals(lower, -allowances[0]), add_decimals(upper, allowances[1]))
    }

    /// Returns the canonical bounds of `column`.
    pub fn widen_column(&self, column: usize) -> (f64, f64) {
        let (lower, upper) = self.widen_bounds(
            column,
            self.problem.column_lower[column],
            self.problem.column_upper[column],
        );
        let Some(value) = self.fixed_values[column] else { return (lower, upper) };
        // A large coefficient would amplify a move, so it is only the alternative to infeasibility.
        let must_move = self.fixed_digits[column] != Digits::Short
            && self.fixed_row_violations.get_or_init(|| self.measure_fixed_rows())[column] > 0.0;
        let (low, high) =
            if must_move { self.widen_bounds(column, value, value) } else { (value, value) };
        (lower.max(low), upper.min(high))
    }

    /// Returns the canonical form of a range of `column`.
    pub fn widen_bounds(&self, column: usize, lower: f64, upper: f64) -> (f64, f64) {
        let is_integer_column = self.problem.is_integer[column];
        let widen_bound = |bound: f64, direction: f64| {
            let digits = Digits::classify_number(bound).max(self.fixed_digits[column]);
            let limit = self.feasibility_tolerance.unwrap_or(MAX_ALLOWANCE);
            let widened = add_decimals(
                bound,
                direction * get_allowance(digits, is_integer_column).min(limit),
            );
            match is_integer_column && digits != Digits::Short {
                true => direction * (direction * widened).floor() + 0.0,
                false => widened,
            }
        };
        (widen_bound(lower, -1.0), widen_bound(upper, 1.0))
    }

    fn iterate_columns(&self, row: usize) -> impl Iterator<Item = usize> {
        self.problem.get_row(row).indices.iter().map(|&column| column as usize)
    }

    /// `row` has only integer columns.
    fn compute_integer_allowances(&self, row: usize, sides: [f64; 2]) -> [f64; 2] {
        let coefficients = self.problem.get_row(row).values.iter().copied();
        let digits = Digits::classify_numbers(coefficients.clone());
        let is_rounded = digits == Digits::Rounded && !coefficients.clone().any(is_margin);
        // 3 * 0.333333 >= 1 holds, and 0.150001 <= 0.15 does not.
        sides.map(|side| match is_rounded && !is_margin(side) {
            true => MAX_ALLOWANCE,
            false => get_allowance(digits.max(Digits::classify_number(side)), true),
        })
    }

    /// `row` has a continuous column. A fixed value counts as a coefficient.
    fn compute_continuous_allowances(
        &self,
        row: usize,
        sides: [f64; 2],
        fixed_digits: Digits,
    ) -> [f64; 2] {
        let problem = self.problem;
        let digits =
            Digits::classify_numbers(problem.get_row(row).values.iter().copied()).max(fixed_digits);
        let least_allowance = match sides {
            [lower, upper] if lower == upper && digits == Digits::Rounded => EQUATION_ALLOWANCE,
            [1.0, 1.0] | [-1.0, -1.0] => self.compute_share_allowance(row),
            _ => 0.0,
        };
        sides.map(|side| {
            get_allowance(digits.max(Digits::classify_number(side)), false).max(least_allowance)
        })
    }

    /// Lets shares that sum to 1 fall short by the relative error of the capacities that limit them.
    fn compute_share_allowance(&self, row: usize) -> f64 {
        let errors = self.capacity_errors.get_or_init(|| {
            self.get_components().compute_maxima(|row| self.compute_capacity_error(row))
        });
        (self.iterate_columns(row).map(|column| errors[column]).reduce(f64::min))
            .filter(|&error| error > 0.0)
            .map_or(0.0, |error| error.clamp(NOISE_ALLOWANCE, ROUNDING_ALLOWANCE))
    }

    fn get_components(&self) -> &Components {
        self.components.get_or_init(|| Components::find_components(self.problem))
    }

    fn compute_capacity_error(&self, row: usize) -> f64 {
        let problem = self.problem;
        let terms = problem.get_row(row).iter().map(|(column, value)| {
            (value, if problem.is_integer[column] { MAX_CAPACITY_ERROR } else { MAX_DEMAND_ERROR })
        });
        let sides =
            [problem.row_lower[row], problem.row_upper[row]].map(|side| (side, MAX_CAPACITY_ERROR));
        (terms.chain(sides))
            .filter_map(|(value, limit)| {
                compute_relative_error(value).filter(|&error| error <= limit)
            })
            .fold(0.0, f64::max)
    }

    fn measure_fixed_rows(&self) -> Vec<f64> {
        let problem = self.problem;
        let conditional_rows =
            HashSet::<_>::from_iter(self.logic.indicators.iter().map(|item| item.row));
        let get_value = |column: usize| {
            let lower = problem.column_lower[column];
            self.fixed_values[column].or((lower == problem.column_upper[column]).then_some(lower))
        };
        let values = Vec::from_iter(
            (0..problem.column_count()).map(|column| get_value(column).unwrap_or(0.0)),
        );
        self.get_components().compute_maxima(|row| {
            if conditional_rows.contains(&row)
                || self.iterate_columns(row).any(|column| get_value(column).is_none())
            {
                return 0.0;
            }
            let (lower, upper) = self.widen_row(row);
            // No move of the values satisfies such a row. It is relaxed, or the model is infeasible.
            let coefficients = problem.get_row(row).values.iter();
            let largest_move = MAX_ALLOWANCE * coefficients.map(|value| value.abs()).sum::<f64>();
            let activity = DecimalSum::from_terms(problem.get_row(row).iter(), &values);
            if activity.compute_distance(lower).max(-activity.compute_distance(upper))
                > largest_move
            {
                return 0.0;
            }
            let is_below =
                lower.is_finite() && problem.compare_activity(row, &values, lower).is_lt();
            let is_above =
                upper.is_finite() && problem.compare_activity(row, &values, upper).is_gt();
            f64::from(is_below || is_above)
        })
    }

    fn bound_fixing_error(&self, row: usize) -> f64 {
        let magnitudes = (self.problem.get_row(row).iter())
            .filter(|&(column, _)| self.fixed_digits[column] != Digits::Short)
            .filter_map(|(column, value)| Some((value * self.fixed_values[column]?).abs()));
        ABSOLUTE_FIXING_ERROR + RELATIVE_FIXING_ERROR * magnitudes.sum::<f64>()
    }
}

/// Returns the allowance of an inequality. `has_only_integers` refers to its columns.
fn get_allowance(digits: Digits, has_only_integers: bool) -> f64 {
    match digits {
        Digits::Short => 0.0,
        Digits::Long if !has_only_integers => NOISE_ALLOWANCE,
        Digits::Long | Digits::Rounded => ROUNDING_ALLOWANCE,
    }
}

/// Returns the canonical side of a row that has only integer coefficients and columns.
fn snap_integer_side(side: f64) -> f64 {
    if is_integer(side) || side.is_infinite() {
        return side;
    }
    let nearest = side.round() + 0.0;
    let ulp = nearest.abs().next_up() - nearest.abs();
    let noise = (2.0 * ulp).clamp(INTEGER_SIDE_NOISE, EQUATION_ALLOWANCE);
    let is_near =
        (nearest - side).abs() <= 2.0 * noise && add_decimals(nearest, -side).abs() <= noise;
    if is_near { nearest } else { side }
}
