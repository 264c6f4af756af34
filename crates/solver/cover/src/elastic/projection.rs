//! Replaces the slack columns of a problem with prices on its rows, and restores their values.

use std::collections::BTreeMap;

use shunter_model::{Problem, SparseMatrix};

use super::problem::{Columns, Entry, Row};

/// The price of a row without a slack, and the highest price of a slack, in typical costs.
const MAX_PRICE: f32 = 1000.0;
/// A row with more slacks limits a total, such as the objective. The search ignores a few of those.
const MAX_SLACK_COUNT: usize = 8;
const MAX_IGNORED_ROW_COUNT: usize = 2;
const MIN_COLUMNS_PER_ROW: usize = 2;
const MIN_POSITIVE_SHARE: f64 = 0.85;
const MIN_DEMAND_SHARE: f64 = 0.6;
/// The longest chain of equations in which each defines a slack by that of the previous one.
const DEFINITION_PASS_COUNT: usize = 6;
/// Bounds the entries of the substituted rows, relative to those of the problem.
const MAX_FILL_RATIO: usize = 4;

/// A linear expression of the problem's columns, between two sides.
#[derive(Clone)]
struct Constraint {
    entries: Vec<(usize, f64)>,
    sides: [f64; 2],
}

/// A problem whose columns are binary *decisions*, or *slacks* that each belong to one row.
pub struct ElasticProblem {
    pub(super) columns: Columns,
    pub(super) rows: Vec<Row>,
    /// The column of `problem` for each column.
    column_ids: Vec<u32>,
    /// The rows of `problem` with their slacks, the cheapest first. A row follows those whose slacks it has.
    slack_rows: Vec<(usize, Vec<(usize, f64)>)>,
    /// The point without a decision, with each slack at its cheaper bound.
    base_values: Vec<f64>,
    problem: Problem,
    /// The median cost of a decision, which is the unit of all costs and prices.
    cost_unit: f64,
    base_objective: f64,
}

fn is_decision(problem: &Problem, column: usize) -> bool {
    problem.is_integer[column]
        && (problem.column_lower[column], problem.column_upper[column]) == (0.0, 1.0)
        && (problem.get_column(column).len() > 1 || problem.objective[column] == 0.0)
}

impl ElasticProblem {
    /// Returns `None` unless `problem` mostly covers, partitions or packs rows by many binary columns.
    pub fn detect_structure(problem: &Problem) -> Option<Self> {
        let is_decision =
            Vec::from_iter((0..problem.column_count()).map(|j| is_decision(problem, j)));
        let column_ids =
            Vec::from_iter((0..).zip(&is_decision).filter_map(|(j, flag)| flag.then_some(j)));
        if column_ids.len() < MIN_COLUMNS_PER_ROW * problem.row_count() {
            return None;
        }
        let get_base_value = |column: usize| match problem.objective[column] {
            _ if is_decision[column] => 0.0,
            cost if cost < 0.0 || problem.column_lower[column].is_infinite() => {
                problem.column_upper[column]
            }
            _ => problem.column_lower[column],
        };
        let base_values = Vec::from_iter((0..problem.column_count()).map(get_base_value));
        let mut costs =
            Vec::from_iter(column_ids.iter().map(|&id| problem.objective[id as usize].abs()));
        costs.retain(|&cost| cost > 0.0);
        let middle = costs.len().checked_sub(1)? / 2;
        let mut result = Self {
            columns: Columns::default(),
            rows: Vec::new(),
            slack_rows: Vec::new(),
            cost_unit: *costs.select_nth_unstable_by(middle, f64::total_cmp).1,
            base_objective: Some(problem.compute_objective(&base_values))
                .filter(|sum| sum.is_finite())?,
            problem: problem.clone(),
            column_ids,
            base_values,
        };
        let constraints = separate_slacks(problem, &is_decision)?.into_iter();
        let vectors = Vec::from_iter(
            constraints.map(|(row, constraint)| result.add_row(row, constraint, &is_decision)),
        );
        let lengths = vectors.iter().map(|entries| entries.len() as u32);
        let matrix = SparseMatrix::from_vectors(lengths, |row| vectors[row].iter().copied());
        drop(vectors);
        let matrix = matrix.transpose(problem.column_count());
        for id in result.column_ids.iter().map(|&id| id as usize) {
            let entries = matrix.get_vector(id).iter();
            let entries =
                entries.map(|(row, value)| Entry { row: row as u32, value: value as f32 });
            result.columns.push_column((problem.objective[id] / result.cost_unit) as f32, entries);
        }
        let (entries, rows) = (&result.columns.entries, &result.rows);
        let positive_count = entries.iter().filter(|entry| entry.value > 0.0).count();
        let demand_count = rows.iter().filter(|row| row.has_demand()).count();
        (positive_count as f64 > MIN_POSITIVE_SHARE * entries.len() as f64
            && demand_count as f64 > MIN_DEMAND_SHARE * rows.len() as f64
            && result.columns.costs.iter().all(|cost| cost.abs() < 1e9))
        .then_some(result)
    }

    /// Returns the entries of the decisions, scaled to a mean size of 1 and a positive sum.
    fn add_row(
        &mut self,
        row: usize,
        Constraint { entries, mut sides }: Constraint,
        is_decision: &[bool],
    ) -> Vec<(usize, f64)> {
        let (entries, mut slacks): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|entry| is_decision[entry.0]);
        let size = entries.iter().map(|entry| entry.1.abs()).sum::<f64>() / entries.len() as f64;
        let scale =
            if size > 0.0 { size } else { 1.0 }.copysign(entries.iter().map(|entry| entry.1).sum());
        let get_price = |&(slack, value): &(usize, f64)| {
            (self.problem.objective[slack] * scale / value).abs() / self.cost_unit
        };
        slacks.sort_by(|first, second| get_price(first).total_cmp(&get_price(second)));
        let mut prices = [MAX_PRICE; 2];
        for entry @ &(slack, value) in &slacks {
            sides = sides.map(|side| side - value * self.base_values[slack]);
            let can_rise = self.base_values[slack] < self.problem.column_upper[slack];
            let price = &mut prices[usize::from((value * scale < 0.0) == can_rise)];
            *price = price.min(get_price(entry) as f32);
        }
        let [first, second] = sides.map(|side| (side / scale) as f32);
        self.rows.push(Row { lower: first.min(second), upper: first.max(second), prices });
        self.slack_rows.extend((!slacks.is_empty()).then_some((row, slacks)));
        entries.into_iter().map(|(column, value)| (column, value / scale)).collect()
    }

    /// Returns the objective of the problem for a `cost` of this one.
    pub(super) fn convert_cost(&self, cost: f64) -> f64 {
        self.base_objective + self.cost_unit * cost
    }

    /// Returns the columns that a point of the problem selects.
    pub(super) fn find_selection(&self, values: &[f64]) -> Vec<u32> {
        (0..)
            .zip(&self.column_ids)
            .filter_map(|(column, &id)| (values[id as usize] > 0.5).then_some(column))
            .collect()
    }

    /// Returns the point of `selection` with the cheapest slacks, or `None` if that violates a row.
    pub(super) fn expand_selection(&self, selection: &[u32]) -> Option<Vec<f64>> {
        let (problem, mut values) = (&self.problem, self.base_values.clone());
        selection
            .iter()
            .for_each(|&column| values[self.column_ids[column as usize] as usize] = 1.0);
        for (row, slacks) in &self.slack_rows {
            let activity = problem.compute_activity(*row, &values);
            let mut shortfall =
                activity.max(problem.row_lower[*row]).min(problem.row_upper[*row]) - activity;
            for &(slack, coefficient) in slacks {
                let mut step = shortfall / coefficient;
                if problem.is_integer[slack] {
                    step = (step.abs() - 1e-9).ceil().copysign(step);
                }
                let value = (values[slack] + step)
                    .max(problem.column_lower[slack])
                    .min(problem.column_upper[slack]);
                shortfall -= coefficient * (value - std::mem::replace(&mut values[slack], value));
            }
        }
        let is_met = |row: usize| {
            let activity = problem.compute_activity(row, &values);
            (problem.row_lower[row] - 1e-6..=problem.row_upper[row] + 1e-6).contains(&activity)
        };
        (0..problem.row_count()).all(is_met).then_some(values)
    }
}

/// Returns the rows with each slack in only one of them. Presolve spreads the slack of an equation over
/// other rows when it subtracts that equation from them, so this adds it back.
fn separate_slacks(problem: &Problem, is_decision: &[bool]) -> Option<Vec<(usize, Constraint)>> {
    let list_slacks = |entries: &[(usize, f64)]| {
        Vec::from_iter(entries.iter().copied().filter(|entry| !is_decision[entry.0]))
    };
    let (mut open_rows, mut constraints) =
        (Vec::from_iter(0..problem.row_count()), Vec::<(usize, Constraint)>::new());
    // By slack, the index of its constraint, and its coefficient if that is an equation without another slack.
    let mut owners = BTreeMap::<usize, (usize, Option<f64>)>::new();
    let mut remaining_work = MAX_FILL_RATIO * problem.nonzero_count();
    for pass in 0..=DEFINITION_PASS_COUNT {
        for row in std::mem::take(&mut open_rows) {
            let mut sides = [problem.row_lower[row], problem.row_upper[row]];
            let (is_equation, is_last_pass) = (sides[0] == sides[1], pass == DEFINITION_PASS_COUNT);
            if !is_equation && !is_last_pass {
                open_rows.push(row);
                continue;
            }
            let mut entries = Vec::from_iter(problem.get_row(row).iter());
            for (slack, value) in list_slacks(&entries) {
                if let Some(&(index, Some(pivot))) = owners.get(&slack) {
                    let (equation, factor) = (&constraints[index].1, -value / pivot);
                    remaining_work = remaining_work.checked_sub(equation.entries.len())?;
                    entries.extend(
                        equation.entries.iter().map(|&(column, term)| (column, factor * term)),
                    );
                    sides = sides.map(|side| side + factor * equation.sides[0]);
                }
            }
            entries.sort_by_key(|entry| entry.0);
            let terms = entries.chunk_by(|first, second| first.0 == second.0);
            let sums =
                terms.map(|terms| (terms[0].0, terms.iter().map(|term| term.1).sum::<f64>()));
            let entries = Vec::from_iter(sums.filter(|entry| entry.1.abs() > 1e-9));
            let slacks = list_slacks(&entries);
            if slacks.len() > if is_last_pass { MAX_SLACK_COUNT } else { 1 }
                || slacks.iter().any(|entry| owners.contains_key(&entry.0))
            {
                open_rows.push(row);
                continue;
            }
            for &(slack, value) in &slacks {
                owners.insert(
                    slack,
                    (constraints.len(), (is_equation && slacks.len() == 1).then_some(value)),
                );
            }
            constraints.push((row, Constraint { entries, sides }));
        }
    }
    (open_rows.len() <= MAX_IGNORED_ROW_COUNT).then_some(constraints)
}
