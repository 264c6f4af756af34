//! Line options: replaces a line and its number of extra cars by one binary column for each number.
//!
//! A binary `x` selects the line, and an integer `y <= u * x` adds cars. The relaxation lets a fraction of a line
//! carry all its cars, and no cover cut applies to the rows with `y`. With binaries `b[0]` to `b[u]`, of which at most
//! one is 1, `x` is their sum and `y` the sum of `v * b[v]`. The step only prepares the classes of `line_counts`.

use serde::{Deserialize, Serialize};
use serde_json::json;
use shunter_model::{Problem, add_decimals_exactly};
use shunter_parallel::{filter_map_indices, map_items};

use crate::{
    column_map::ColumnMap,
    integer_row::IntegerRow,
    line_counts::is_line_plan,
    rewrite::{KeptColumns, NewColumn, NewRow, Rewrite},
    steps::{Context, StepResult},
};

shunter_settings::define_switch!(
    pub(crate) SWITCH,
    "structure.line_options",
    true,
    "One binary column for each number of cars of a line"
);

/// Each option repeats the nonzeros of its line.
const MAX_CAR_COUNT: f64 = 12.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Line {
    /// `cars <= max_car_count * switch`.
    row: u32,
    switch: u32,
    cars: u32,
    max_car_count: u32,
}

/// The options of all lines follow the kept columns, in ascending order of their cars.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct OptionMap {
    kept_columns: KeptColumns,
    lines: Vec<Line>,
}

impl OptionMap {
    pub fn restore_solution(&self, new_values: &[f64]) -> Vec<f64> {
        let mut values = self.kept_columns.scatter_values(new_values);
        let mut options = new_values[self.kept_columns.columns.len()..].iter();
        for line in &self.lines {
            for (car_count, value) in (0..=line.max_car_count).zip(&mut options) {
                values[line.switch as usize] += value;
                values[line.cars as usize] += f64::from(car_count) * value;
            }
        }
        values
    }

    pub fn reduce_solution(&self, old_values: &[f64]) -> Vec<f64> {
        let mut values = self.kept_columns.gather_values(old_values);
        for line in &self.lines {
            let selected = (old_values[line.cars as usize].round() as u32).min(line.max_car_count);
            let get_value =
                |count| if count == selected { old_values[line.switch as usize] } else { 0.0 };
            values.extend((0..=line.max_car_count).map(get_value));
        }
        values
    }
}

pub(crate) fn reformulate(context: &Context) -> Option<StepResult> {
    let problem = &context.problem;
    let candidates = filter_map_indices(problem.row_count(), |row| detect_line(problem, row));
    if 4 * candidates.len() < problem.column_count() {
        return None;
    }
    let (mut rewrite, mut lines) = (Rewrite::new(problem), Vec::new());
    for (line, options) in map_items(candidates, |line| (line, create_options(problem, line))) {
        let columns = [line.switch, line.cars].map(|column| column as usize);
        let is_free = columns.iter().all(|&column| !rewrite.is_column_removed[column]);
        let Some(options) = options.filter(|_| is_free) else { continue };
        columns.iter().for_each(|&column| rewrite.is_column_removed[column] = true);
        rewrite.is_row_removed[line.row as usize] = true;
        let entries = (rewrite.get_next_column()..).take(options.len()).map(|column| (column, 1.0));
        rewrite.rows.push(NewRow {
            lower: f64::NEG_INFINITY,
            upper: 1.0,
            entries: entries.collect(),
        });
        rewrite.columns.extend(options);
        lines.push(line);
    }
    let (problem, kept_columns) = rewrite.build_problem();
    (!lines.is_empty() && is_line_plan(&context.create_trial(problem.clone()))).then(|| {
        StepResult {
            problem,
            kept_columns: Vec::new(),
            summary: format!("{} options of {} lines", rewrite.columns.len(), lines.len()),
            proof: context.is_audited.then(|| rewrite.create_proof("line_options", json!(lines))),
            map: ColumnMap::LineOptions(OptionMap { kept_columns, lines }),
        }
    })
}

/// Accepts a row `a * cars <= b * switch` if each row with `cars` also has `switch`.
fn detect_line(problem: &Problem, row: usize) -> Option<Line> {
    let &[first, second] = problem.get_row(row).indices else { return None };
    let is_integer = |column: u32| {
        problem.is_integer[column as usize] && problem.column_lower[column as usize] == 0.0
    };
    (is_integer(first) && is_integer(second)).then_some(())?;
    let scaled = IntegerRow::new(problem, row)?;
    let sign = match (scaled.lower, scaled.upper) {
        (f64::NEG_INFINITY, 0.0) => 1.0,
        (0.0, f64::INFINITY) => -1.0,
        _ => return None,
    };
    let mut terms = problem
        .get_row(row)
        .iter()
        .map(|(column, value)| (column, sign * scaled.scale_coefficient(value)));
    let (switch, weight) = terms.clone().find(|term| term.1 < 0.0)?;
    let (cars, car_weight) = terms.find(|term| term.1 > 0.0)?;
    let max_car_count = (-weight).div_euclid(car_weight).min(problem.column_upper[cars].floor());
    let has_switch = |row: &u32| problem.get_column(switch).indices.binary_search(row).is_ok();
    let is_line = problem.column_upper[switch] == 1.0
        && (1.0..=MAX_CAR_COUNT).contains(&max_car_count)
        && problem.get_column(cars).indices.iter().all(has_switch);
    is_line.then_some(Line {
        row: row as u32,
        switch: switch as u32,
        cars: cars as u32,
        max_car_count: max_car_count as u32,
    })
}

/// Returns `None` if a cost or a coefficient would be inexact.
fn create_options(problem: &Problem, line: Line) -> Option<Vec<NewColumn>> {
    let (switch, cars) = (line.switch as usize, line.cars as usize);
    let mut cost = problem.objective[switch];
    let mut entries =
        Vec::from_iter(problem.get_column(switch).iter().map(|(row, value)| (row as u32, value)));
    let mut options = vec![NewColumn::create_integer(cost, 1.0, entries.clone())];
    for _ in 0..line.max_car_count {
        cost = add_decimals_exactly(cost, problem.objective[cars])?;
        for (row, value) in problem.get_column(cars).iter() {
            let position = entries.partition_point(|entry| (entry.0 as usize) < row);
            entries[position].1 = add_decimals_exactly(entries[position].1, value)?;
        }
        options.push(NewColumn::create_integer(cost, 1.0, entries.clone()));
    }
    Some(options)
}
