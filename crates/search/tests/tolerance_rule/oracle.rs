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
    /// The best completion within 1e-9.
    pub accurate: Option<Completion>,
}

fn is_short(value: Fixed) -> bool {
    value % (10 * TOLERANCE) == 0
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

    fn has_strict_continuous_part(&self) -> bool {
        let is_strict = |row: &Row| {
            let coefficients = row.entries.iter().map(|entry| entry.1);
            let mut numbers = coefficients.chain(row.sides.into_iter().flatten());
            !self.is_integer_row(row) && !self.has_long_number(row) && numbers.any(is_margin)
        };
        self.rows.iter().any(is_strict)
            || (self.columns.iter())
                .any(|column| !column.is_integer && column.bounds.into_iter().any(is_margin))
    }

    /// Returns the largest violation of `row`, if a row with a tolerance may have `tolerance`.
    fn get_row_allowance(&self, row: &Row, tolerance: Fixed) -> Fixed {
        let has_only = |test: fn(Fixed) -> bool| row.entries.iter().all(|entry| test(entry.1));
        match self.is_integer_row(row) {
            true if has_only(|value| value % ONE == 0) => 1,
            true if has_only(is_short) => TOLERANCE - 1,
            _ if self.has_long_number(row) => tolerance,
            true => 0,
            false if self.has_strict_continuous_part() => 0,
            false => tolerance,
        }
    }

    /// `point` has 0 in its continuous columns.
    fn complete_point(&self, point: &[Fixed], tolerance: Fixed) -> Option<Completion> {
        let (mut builder, mut fixed_cost) = (ProblemBuilder::default(), 0);
        let bound_tolerance = if self.has_strict_continuous_part() { 0 } else { tolerance };
        for (column, &value) in self.columns.iter().zip(point) {
            let [lower, upper] = column.bounds;
            let (cost, lower, upper) = match column.is_integer {
                true => (0, value * ONE, value * ONE),
                false => (column.cost, lower - bound_tolerance, upper + bound_tolerance),
            };
            let [cost, lower, upper] = [cost, lower, upper].map(convert_to_float);
            builder.add_column(cost, lower, upper, false);
            fixed_cost += value * column.cost;
        }
        for row in &self.rows {
            let activity: Fixed = row.entries.iter().map(|entry| entry.1 * point[entry.0]).sum();
            let allowance = self.get_row_allowance(row, tolerance);
            let lower = row.sides[0].map(|side| side - activity - allowance);
            let upper = row.sides[1].map(|side| side - activity + allowance);
            if !self.is_integer_row(row) {
                let entries = row.entries.iter().filter(|entry| !self.columns[entry.0].is_integer);
                builder.add_row(
                    lower.map_or(f64::NEG_INFINITY, convert_to_float),
                    upper.map_or(f64::INFINITY, convert_to_float),
                    entries.map(|&(column, value)| (column, convert_to_float(value))),
                );
            } else if lower.unwrap_or(0) > 0 || upper.unwrap_or(0) < 0 {
                return None;
            }
        }
        let problem = builder.build();
        let values = match solve_exactly(&problem, &|| false) {
            ExactResult::Optimal(values) => values,
            ExactResult::Infeasible => return None,
            result => panic!("the completion of {point:?} is {result:?}"),
        };
        let cost: f64 = problem.objective.iter().zip(&values).map(|(cost, x)| cost * x).sum();
        Some(Completion { objective: convert_to_float(fixed_cost) + cost, values })
    }

    pub fn enumerate_assignments(&self) -> Vec<Assignment> {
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
            Some(Assignment {
                loose: self.complete_point(point, TOLERANCE)?,
                covered: self.complete_point(point, COVERED_VIOLATION),
                accurate: self.complete_point(point, 1),
                exact: self.complete_point(point, 0),
            })
        };
        points.iter().filter_map(classify_point).collect()
    }
}
