//! The rule of `docs/guarantees.md`, Tolerances, by enumeration in exact arithmetic. It shares no
//! code with the normalization, the verifier or the strict rule.

use shunter_model::ProblemBuilder;
use shunter_relax::{ExactResult, solve_exactly};

use crate::model::{Fixed, FixedModel, ONE, Row, TOLERANCE, convert_to_float};

/// Every proof covers this violation.
const COVERED_VIOLATION: Fixed = 49 * TOLERANCE / 100;

#[derive(Clone, Debug)]
pub struct Completion {
    pub objective: f64,
    pub values: Vec<f64>,
}

/// Integer values that a solve may return.
#[derive(Clone, Debug)]
pub struct Assignment {
    /// The best completion within the whole tolerance.
    pub loose: Completion,
    /// With it, no result may exclude these values.
    pub covered: Option<Completion>,
    pub exact: Option<Completion>,
    /// The best completion among those with the least total violation.
    pub least: Completion,
    /// Whether it has a completion in which only rows with long numbers use the tolerance.
    pub meets_strict_rule: bool,
}

fn is_short(value: Fixed) -> bool {
    value % (10 * TOLERANCE) == 0
}

/// Returns whether `value` is a fraction with 12 or more significant digits.
fn is_computed(value: Fixed) -> bool {
    value % ONE != 0 && value.abs().to_string().trim_end_matches('0').len() >= 12
}

fn is_margin(value: Fixed) -> bool {
    [TOLERANCE, 999 * TOLERANCE].contains(&(value.abs() % (1000 * TOLERANCE)))
}

impl FixedModel {
    fn is_integer_row(&self, row: &Row) -> bool {
        row.entries.iter().all(|entry| self.columns[entry.0].is_integer)
    }

    fn has_long_number(&self, row: &Row) -> bool {
        let is_long = |value: Fixed, may_be_margin: bool| {
            !(is_short(value) || may_be_margin && is_margin(value))
        };
        row.sides.iter().flatten().any(|&side| is_long(side, true))
            || row.entries.iter().any(|entry| is_long(entry.1, self.columns[entry.0].is_integer))
    }

    pub fn has_strict_continuous_part(&self) -> bool {
        let is_strict = |row: &Row| {
            let coefficients = row.entries.iter().map(|entry| entry.1);
            let mut numbers = coefficients.chain(row.sides.into_iter().flatten());
            !self.is_integer_row(row) && !self.has_long_number(row) && numbers.any(is_margin)
        };
        self.rows.iter().any(is_strict)
            || (self.columns.iter())
                .any(|column| !column.is_integer && column.bounds.into_iter().any(is_margin))
    }

    /// Returns the largest activity that a unit change of `column` causes in a row, through chains of at most
    /// `depth` further columns.
    fn find_largest_activity(&self, column: usize, depth: usize, visited: &mut Vec<usize>) -> f64 {
        let mut largest = 0.0f64;
        visited.push(column);
        for row in &self.rows {
            let Some(own) = row.entries.iter().find(|entry| entry.0 == column) else { continue };
            largest = largest.max(convert_to_float(own.1.abs()));
            for &(other, value) in row.entries.iter().filter(|_| depth > 0) {
                if !self.columns[other].is_integer && !visited.contains(&other) {
                    let activity = self.find_largest_activity(other, depth - 1, visited);
                    largest = largest.max(activity * (own.1 as f64 / value as f64).abs());
                }
            }
        }
        visited.pop();
        largest
    }

    /// Returns whether two rows have ratios between two continuous columns that differ, but by under 1e-4.
    pub fn has_nearly_parallel_rows(&self) -> bool {
        let mut ratios = Vec::new();
        for row in &self.rows {
            let entries = row.entries.iter().filter(|entry| !self.columns[entry.0].is_integer);
            for first in entries.clone() {
                let get_ratio = |second: &(usize, Fixed)| {
                    ((first.0, second.0), first.1 as f64 / second.1 as f64)
                };
                ratios.extend(entries.clone().map(get_ratio));
            }
        }
        ratios.iter().any(|first| {
            let mut others =
                ratios.iter().filter(|second| first.0 == second.0 && first.1 != second.1);
            others.any(|second| (first.1 / second.1 - 1.0).abs() < 1e-4)
        })
    }

    /// Returns whether a chain of at most `column_count` columns multiplies a violation by 10,000.
    pub fn amplifies_tolerance(&self, column_count: usize) -> bool {
        (0..self.columns.len()).filter(|&column| !self.columns[column].is_integer).any(|column| {
            let entries = self.rows.iter().flat_map(|row| &row.entries);
            let values = entries.filter(|entry| entry.0 == column).map(|entry| entry.1.abs());
            let smallest = convert_to_float(values.fold(ONE, Fixed::min));
            self.find_largest_activity(column, column_count - 1, &mut Vec::new())
                >= 9999.999 * smallest
        })
    }

    /// Returns the most that the strict rule grants to a row or bound without a long number. A chain of
    /// several columns can lower it, so no result has to cover it.
    fn bound_rounding_allowance(&self) -> f64 {
        let is_many_digits = |value: Fixed| value.abs().to_string().trim_end_matches('0').len() > 5;
        let (mut has_many_digits, mut amplification) = (false, 10.0f64);
        for column in self.columns.iter().filter(|column| !column.is_integer) {
            has_many_digits |= column.bounds.into_iter().any(is_many_digits);
        }
        for row in self.rows.iter().filter(|row| !self.is_integer_row(row)) {
            let (mut constants, mut largest) = (Vec::from_iter(row.sides.into_iter().flatten()), 0);
            for &(column, value) in &row.entries {
                has_many_digits |= is_many_digits(value);
                match self.columns[column].is_integer {
                    true => constants.push(value),
                    false => largest = value.abs().max(largest),
                }
            }
            for constant in constants.into_iter().filter(|&constant| constant != 0) {
                has_many_digits |= is_many_digits(constant);
                amplification = amplification.max(largest as f64 / constant.abs() as f64);
            }
        }
        let is_granted = has_many_digits && !self.has_strict_continuous_part();
        if is_granted { 1e-5 / amplification } else { 0.0 }
    }

    /// Returns whether `row` has a side that is not short, or such a coefficient on a column of `used_columns`.
    fn uses_long_number(row: &Row, used_columns: &[bool]) -> bool {
        row.sides.iter().flatten().any(|&side| !is_short(side))
            || row.entries.iter().any(|&(column, value)| used_columns[column] && !is_short(value))
    }

    /// Returns the largest violation of `row`, if a row with a tolerance may have `tolerance`.
    fn get_row_allowance(&self, row: &Row, tolerance: Fixed, is_strict: bool) -> Fixed {
        let has_only = |test: fn(Fixed) -> bool| row.entries.iter().all(|entry| test(entry.1));
        match self.is_integer_row(row) {
            true if has_only(|value| value % ONE == 0) => 1,
            true if has_only(is_short) => TOLERANCE - 1,
            _ if self.has_long_number(row) => tolerance,
            true => 0,
            false if is_strict => 0,
            false => tolerance,
        }
    }

    /// `point` has 0 in its continuous columns. A unit of violation costs `penalty`.
    fn complete_point(
        &self,
        point: &[Fixed],
        (tolerance, is_strict): (Fixed, bool),
        used_columns: &[bool],
        penalty: f64,
    ) -> Option<Completion> {
        let (mut builder, mut fixed_cost) = (ProblemBuilder::default(), 0);
        let mut rows = Vec::new();
        for (index, (column, &value)) in self.columns.iter().zip(point).enumerate() {
            if column.is_integer {
                builder.add_column(0.0, value as f64, value as f64, false);
                fixed_cost += value * column.cost;
            } else {
                builder.add_column(convert_to_float(column.cost), -99.0, 99.0, false);
                let row = Row { entries: vec![(index, ONE)], sides: column.bounds.map(Some) };
                rows.push((row, if is_strict { 0 } else { tolerance }));
            }
        }
        let get_allowance = |row| match is_strict && !Self::uses_long_number(row, used_columns) {
            true => 0,
            false => self.get_row_allowance(row, tolerance, is_strict),
        };
        rows.extend(self.rows.iter().map(|row| (row.clone(), get_allowance(row))));
        let rounding_allowance = match is_strict && tolerance == TOLERANCE {
            true => self.bound_rounding_allowance(),
            false => 0.0,
        };
        for (row, allowance) in rows {
            let activity: Fixed = row.entries.iter().map(|entry| entry.1 * point[entry.0]).sum();
            let [lower, upper] = row.sides.map(|side| side.map(|side| side - activity));
            if !self.is_integer_row(&row) {
                let limit = convert_to_float(allowance).max(rounding_allowance);
                let violations =
                    [1.0, -1.0].map(|sign| (builder.add_column(penalty, 0.0, limit, false), sign));
                let entries = row.entries.iter().filter(|entry| !self.columns[entry.0].is_integer);
                builder.add_row(
                    lower.map_or(f64::NEG_INFINITY, convert_to_float),
                    upper.map_or(f64::INFINITY, convert_to_float),
                    entries
                        .map(|&(column, value)| (column, convert_to_float(value)))
                        .chain(violations),
                );
            } else if lower.unwrap_or(0) > allowance || upper.unwrap_or(0) < -allowance {
                return None;
            }
        }
        let problem = builder.build();
        let mut values = match solve_exactly(&problem, &|| false) {
            ExactResult::Optimal(values) => values,
            ExactResult::Infeasible => return None,
            result => panic!("the completion of {point:?} is {result:?}"),
        };
        values.truncate(point.len());
        let cost: f64 = problem.objective.iter().zip(&values).map(|(cost, x)| cost * x).sum();
        Some(Completion { objective: convert_to_float(fixed_cost) + cost, values })
    }

    /// Returns the best completion of the integer columns of `values`, if each row may be violated by 1e-11
    /// of the terms that its computed numbers have at `values`.
    pub fn complete_with_data_noise(&self, values: &[f64]) -> Option<Completion> {
        let mut widened = self.clone();
        for row in widened.rows.iter_mut().filter(|row| !self.is_integer_row(row)) {
            let terms = row.entries.iter().map(|&(column, number)| (number, values[column]));
            for (side, sign) in row.sides.iter_mut().zip([-1, 1]) {
                let Some(side) = side else { continue };
                let computed =
                    terms.clone().chain([(*side, 1.0)]).filter(|term| is_computed(term.0));
                let magnitude: f64 = computed.map(|term| (term.0 as f64 * term.1).abs()).sum();
                *side += sign * (1e-11 * magnitude) as Fixed;
            }
        }
        let columns = self.columns.iter().zip(values);
        let point =
            columns.map(|(column, &value)| if column.is_integer { value as Fixed } else { 0 });
        widened.complete_point(&Vec::from_iter(point), (0, false), &[], 0.0)
    }

    pub fn enumerate_assignments(&self, is_strict: bool) -> Vec<Assignment> {
        let mut points = vec![Vec::new()];
        for column in &self.columns {
            let [lower, upper] = column.bounds;
            let is_admitted = |&value: &Fixed| match column.is_integer {
                true => (lower - value * ONE).max(value * ONE - upper) < TOLERANCE,
                false => value == 0,
            };
            let extend_point = |point: &Vec<Fixed>| {
                Vec::from_iter((-9..=9).filter(is_admitted).map(|x| [&point[..], &[x]].concat()))
            };
            points = points.iter().flat_map(extend_point).collect();
        }
        let classify_point = |point: &Vec<Fixed>| {
            let columns = self.columns.iter().zip(point);
            let nonzero = Vec::from_iter(columns.map(|(column, &x)| !column.is_integer || x != 0));
            let complete_point =
                |rule, penalty| self.complete_point(point, rule, &nonzero, penalty);
            // Under the strict rule, a long coefficient explains half the tolerance from a value of 0.5 on.
            let find_covered = |is_strict: bool| {
                let rule = (COVERED_VIOLATION, is_strict);
                let values = complete_point(rule, 1e15)?.values;
                let large = Vec::from_iter(values.iter().map(|value| value.abs() >= 0.5));
                self.complete_point(point, rule, &large, 1e15)
            };
            let loose = complete_point((TOLERANCE, is_strict), 0.0)?;
            let exact = complete_point((0, is_strict), 0.0);
            let find_least = || complete_point((TOLERANCE, is_strict), 1e15);
            Some(Assignment {
                loose,
                covered: exact.clone().or_else(|| find_covered(is_strict)),
                least: exact.clone().or_else(find_least).unwrap(),
                meets_strict_rule: exact.is_some() || find_covered(true).is_some(),
                exact,
            })
        };
        points.iter().filter_map(classify_point).collect()
    }
}
