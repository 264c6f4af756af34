//! The one meaning of integer bounds, and of rows that have only integer columns.
//!
//! The verifier, presolve and the engines each apply the feasibility tolerance in their own
//! arithmetic. After this normalization no integer point is near the edge of that tolerance, so they
//! agree on every point. Other numbers stay as they are, and with them the hash of the model.

use crate::{
    Digits, Logic, Problem, SparseMatrix, Violation, ViolationKind, is_integer, is_short_decimal,
};

/// Short decimal numbers are multiples of the inverse of this.
const SHORT_SCALE: f64 = 1e5;
/// From this magnitude on, `f64` does not resolve the feasibility tolerance.
const MAX_RESOLVED_MAGNITUDE: f64 = 4e9;

/// Equidistant values that include those of an integer column, or of the activity of a row of them.
#[derive(Clone, Copy)]
struct ValueGrid {
    /// The distance between the values, times `SHORT_SCALE`.
    step: f64,
    /// Whether only floating-point noise may be violated, instead of anything below 1e-6.
    is_exact: bool,
}

impl ValueGrid {
    const COLUMN: Self = Self { step: SHORT_SCALE, is_exact: false };

    /// Returns `None` unless `row` has only integer columns with short decimal coefficients.
    fn from_row(problem: &Problem, row: usize) -> Option<Self> {
        let entries = problem.get_row(row);
        if !entries.indices.iter().all(|&column| problem.is_integer[column as usize]) {
            return None;
        } else if entries.values.iter().all(|value| value.fract() == 0.0) {
            return Some(Self { step: SHORT_SCALE, is_exact: true });
        }
        let include_value = |mut divisor: f64, &value: &f64| {
            let mut remainder = (value.abs() * SHORT_SCALE).round();
            while remainder > 0.0 {
                (divisor, remainder) = (remainder, divisor % remainder);
            }
            (Digits::classify_number(value) == Digits::Short).then_some(divisor)
        };
        Some(Self { step: entries.values.iter().try_fold(0.0, include_value)?, is_exact: false })
    }

    /// Returns the lowest value of the grid that is not below `upper`, times `SHORT_SCALE`.
    fn find_next_value(self, upper: f64) -> f64 {
        let nearest = (upper * SHORT_SCALE / self.step).round() * self.step;
        if nearest / SHORT_SCALE < upper { nearest + self.step } else { nearest }
    }

    /// Raises `upper` to the value above it, if it admits that value.
    fn snap_side(self, upper: f64) -> f64 {
        if is_short_decimal(upper) || upper.abs() >= MAX_RESOLVED_MAGNITUDE {
            return upper;
        }
        let next = self.find_next_value(upper);
        // Both quotients are correctly rounded, so this compares decimal numbers.
        let (value, strict_side) = (next / SHORT_SCALE, (10.0 * next - 1.0) / 1e6);
        let ulp = value.abs().next_up() - value.abs();
        let noise = ulp + ulp.max(1e-9);
        let is_admitted = upper > strict_side && (!self.is_exact || value - upper <= noise);
        let rounded = upper.round();
        match () {
            _ if is_admitted => value + 0.0,
            _ if self.is_exact && (0.0..=noise).contains(&(upper - rounded)) => rounded + 0.0,
            _ => upper,
        }
    }

    /// Lowers a snapped `upper` to the value below it, if the value above it is within 1e-5.
    fn separate_side(self, upper: f64) -> f64 {
        if is_short_decimal(upper) {
            return upper;
        }
        let next = self.find_next_value(upper);
        let is_near = next / SHORT_SCALE > upper && (next - 1.0) / SHORT_SCALE < upper;
        if is_near { (next - self.step) / SHORT_SCALE + 0.0 } else { upper }
    }
}

/// Applies `move_upper` to both ends of a range.
fn move_range((lower, upper): (f64, f64), move_upper: impl Fn(f64) -> f64) -> (f64, f64) {
    let moved_lower = 0.0 - move_upper(-lower);
    (if moved_lower == lower { lower } else { moved_lower }, move_upper(upper))
}

/// Moves each bound of an integer column that is within 1e-5 of an integer to the last one that it admits.
pub(crate) fn round_integer_bounds(bounds: (f64, f64)) -> (f64, f64) {
    move_range(bounds, |upper| ValueGrid::COLUMN.separate_side(ValueGrid::COLUMN.snap_side(upper)))
}

fn move_sides(
    problem: &Problem,
    row: usize,
    sides: (f64, f64),
    move_upper: fn(ValueGrid, f64) -> f64,
) -> (f64, f64) {
    let is_short = is_short_decimal(sides.0) && is_short_decimal(sides.1);
    let grid = if is_short { None } else { ValueGrid::from_row(problem, row) };
    grid.map_or(sides, |grid| move_range(sides, |upper| move_upper(grid, upper)))
}

impl Problem {
    /// Rounds the near-integer bounds of integer columns, and moves each side of an all-integer row onto the
    /// activity that it admits by the tolerance. It keeps the amount of any violation above 1e-6, so
    /// rows can be relaxed afterwards.
    pub fn snap_integer_parts(&mut self, logic: &mut Logic) {
        let get_bounds = |column: usize| {
            let bounds = (self.column_lower[column], self.column_upper[column]);
            if self.is_integer[column] { round_integer_bounds(bounds) } else { bounds }
        };
        let (lower, upper): (Vec<_>, Vec<_>) = (0..self.column_count()).map(get_bounds).unzip();
        (self.column_lower, self.column_upper) = (lower.into(), upper.into());
        self.move_all_sides(ValueGrid::snap_side);
        for indicator in &mut logic.indicators {
            let sides = (indicator.lower, indicator.upper);
            (indicator.lower, indicator.upper) =
                move_sides(self, indicator.row, sides, ValueGrid::snap_side);
        }
        for range in logic.semicontinuous.iter_mut().filter(|range| self.is_integer[range.column]) {
            (range.lower, range.upper) = round_integer_bounds((range.lower, range.upper));
        }
    }

    /// Returns the problem that is solved and verified in place of this one. After
    /// [`Self::snap_integer_parts`], it widens the margin of each strict inequality on integer columns
    /// to at least 1e-5.
    pub fn normalize_integer_parts(&self) -> Self {
        let mut problem = self.clone();
        problem.snap_integer_parts(&mut Logic::default());
        problem.move_all_sides(ValueGrid::separate_side);
        problem.scale_strict_integer_rows();
        problem
    }

    /// As [`Self::verify_solution`] on the normalized problem. The violations have this one's numbers.
    pub(crate) fn verify_as_normalized(&self, values: &mut [f64]) -> Result<f64, Vec<Violation>> {
        let result = self.normalize_integer_parts().verify_solution(values);
        let restore_numbers = |violation: Violation| {
            let Violation { kind, index, value, limit } = violation;
            let (value, lower, upper) = match kind {
                ViolationKind::Row => {
                    (self.compute_activity(index, values), &self.row_lower, &self.row_upper)
                }
                ViolationKind::ColumnBound => (value, &self.column_lower, &self.column_upper),
                _ => return violation,
            };
            let limit = if violation.value < limit { lower[index] } else { upper[index] };
            Violation { value, limit, ..violation }
        };
        result.map_err(|violations| violations.into_iter().map(restore_numbers).collect())
    }

    fn move_all_sides(&mut self, move_upper: fn(ValueGrid, f64) -> f64) {
        let get_sides = |row: usize| {
            move_sides(self, row, (self.row_lower[row], self.row_upper[row]), move_upper)
        };
        let (lower, upper): (Vec<_>, Vec<_>) = (0..self.row_count()).map(get_sides).unzip();
        (self.row_lower, self.row_upper) = (lower.into(), upper.into());
    }

    /// Multiplies each all-integer row that has a margin in a coefficient, and no long number, by 10.
    fn scale_strict_integer_rows(&mut self) {
        let is_short = |&value: &f64| Digits::classify_number(value) == Digits::Short;
        let mut strict_rows = Vec::from_iter((0..self.row_count()).filter(|&row| {
            let entries = self.get_row(row);
            !entries.values.iter().all(is_short)
                && entries.iter().all(|(column, _)| self.is_integer[column])
        }));
        if !strict_rows.is_empty() {
            let digits = self.classify_digits();
            strict_rows.retain(|&row| digits.rows[row] == Digits::Margin);
        }
        if strict_rows.is_empty() {
            return;
        }
        let (mut lower, mut upper) = (self.row_lower.to_vec(), self.row_upper.to_vec());
        let mut values = self.rows.values.to_vec();
        for row in strict_rows {
            let range = self.rows.starts[row] as usize..self.rows.starts[row + 1] as usize;
            for value in values[range].iter_mut().chain([&mut lower[row], &mut upper[row]]) {
                *value =
                    if is_integer(*value) { 10.0 * *value } else { (*value * 1e6).round() / 1e5 };
            }
        }
        self.rows = SparseMatrix { values: values.into(), ..self.rows.clone() };
        self.columns = self.rows.transpose(self.column_count());
        (self.row_lower, self.row_upper) = (lower.into(), upper.into());
    }
}

#[cfg(test)]
mod tests {
    use crate::ProblemBuilder;

    /// Returns the largest integer `sign * x` with `sign * x <= bound` and `sign * coefficient * x <= side`
    /// after the normalization.
    fn find_largest_value(bound: f64, coefficient: f64, side: f64, sign: f64) -> Option<i32> {
        let (mut builder, infinity) = (ProblemBuilder::default(), f64::INFINITY);
        let orient = |upper: f64| if sign > 0.0 { (-infinity, upper) } else { (-upper, infinity) };
        let column = builder.add_column(0.0, orient(bound).0, orient(bound).1, true);
        builder.add_row(orient(side).0, orient(side).1, [(column, coefficient)]);
        let problem = builder.build().normalize_integer_parts();
        assert_eq!(problem.normalize_integer_parts(), problem);
        (-40..=70).rfind(|&value| problem.verify_solution(&mut [sign * f64::from(value)]).is_ok())
    }

    #[test]
    fn bound_admits_a_violation_below_the_tolerance_at_every_integer() {
        for value in -33..=33 {
            for (distance, expected) in [(1, value), (9, value), (10, value - 1), (11, value - 1)] {
                let bound = (f64::from(value) * 1e7 - f64::from(distance)) / 1e7;
                for sign in [1.0, -1.0] {
                    assert_eq!(
                        find_largest_value(bound, 1.0, 99.0, sign),
                        Some(expected),
                        "{bound}"
                    );
                }
            }
        }
    }

    #[test]
    fn numbers_away_from_the_edge_are_unchanged() {
        let mut builder = ProblemBuilder::default();
        let column = builder.add_column(0.0, -2.5, 7.66666667, true);
        builder.add_row(-0.33333333, 2.66666667, [(column, 0.5)]);
        let problem = builder.build();
        assert_eq!(problem.normalize_integer_parts(), problem);
    }

    #[test]
    fn side_admits_noise_with_integer_coefficients_and_less_than_the_tolerance_otherwise() {
        for (coefficient, side, expected) in [
            (1.0, 2.3 - 0.3, 2),
            (1.0, -(1.1 * 30.0f64).next_up(), -33),
            (1.0, 2.9999999, 2),
            (2.5, 12.4999999, 5),
            (2.5, 12.499999, 4),
            (19.99, 59.969999, 2),
            (0.1 + 0.2, 0.899999, 2),
            (0.150001, 0.15, 0),
            (0.333333, 0.999998, 3),
        ] {
            for sign in [1.0, -1.0] {
                let largest = find_largest_value(60.0, coefficient, side, sign);
                assert_eq!(largest, Some(expected), "{coefficient} x <= {side}");
            }
        }
    }
}
