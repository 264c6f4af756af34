//! Budgets are rows that limit a resource which many columns share, such as a fleet.
//!
//! A relaxation fills them, and a repair then needs more of the resource. So a dive keeps a margin,
//! and the repair spends it only where nothing else works.

use shunter_model::Problem;

use super::{
    engine::{ElasticRow, Engine},
    working_set::Variables,
};

/// The columns of a budget sum to at least this in the relaxation.
const MIN_USAGE: f64 = 15.0;
const MIN_ROW_LENGTH: usize = 8;
const LONG_ROW_LENGTH: usize = 20;
const MIN_LONG_ROW_USAGE: f64 = 2.5;
/// A margin can be infeasible, so a dive may buy it back at this many typical costs a unit.
const MARGIN_COST: f64 = 100.0;

#[derive(Clone, Copy, Debug)]
pub struct Budget {
    pub row: usize,
    /// 1 if the resource is used up as the activity rises, and otherwise -1.
    pub sign: f64,
    /// In an equation, the column that holds the total, and its coefficient. Its bound is the limit.
    total_column: Option<(usize, f64)>,
    /// The use of the resource in the relaxation, and its mean for one unit of a column.
    load: f64,
    unit: f64,
}

pub fn find_budgets(problem: &Problem, values: &[f64]) -> Vec<Budget> {
    (0..problem.row_count())
        .filter_map(|row| describe_budget(problem, values, row, MIN_USAGE))
        .collect()
}

/// Also returns the long rows of resources that are too small for a margin, such as a fleet of five.
pub fn find_all_budgets(problem: &Problem, values: &[f64]) -> Vec<Budget> {
    let describe_row = |row| {
        let is_long = problem.get_row(row).len() >= LONG_ROW_LENGTH;
        describe_budget(problem, values, row, if is_long { MIN_LONG_ROW_USAGE } else { MIN_USAGE })
    };
    (0..problem.row_count()).filter_map(describe_row).collect()
}

fn describe_budget(
    problem: &Problem,
    values: &[f64],
    row: usize,
    min_usage: f64,
) -> Option<Budget> {
    if problem.get_row(row).len() < MIN_ROW_LENGTH {
        return None;
    }
    let entries = problem.get_row(row).iter();
    let mut singletons = entries.clone().filter(|entry| problem.get_column(entry.0).len() == 1);
    let (sign, total_column) = match (problem.row_lower[row], problem.row_upper[row]) {
        _ if problem.is_narrow_row(row) => {
            let total = singletons.clone().find(|entry| values[entry.0] >= min_usage)?;
            (-total.1.signum(), Some(total))
        }
        (f64::NEG_INFINITY, _) => (1.0, None),
        (_, f64::INFINITY) => (-1.0, None),
        (lower, upper) => ((lower + upper).signum(), None),
    };
    let is_unlimited = singletons
        .any(|(column, value)| sign * value < 0.0 && problem.column_upper[column].is_infinite());
    // A demand, in which every column relieves the row, has a margin too.
    let [(load, usage), _] = {
        let mut sums = [(0.0, 0.0); 2];
        for (column, value) in entries {
            let (load, usage) = &mut sums[usize::from(sign * value < 0.0)];
            (*load, *usage) =
                (*load + (value * values[column]).abs(), *usage + values[column].abs());
        }
        if sums[0].1 == 0.0 { [sums[1]; 2] } else { sums }
    };
    let budget = Budget { row, sign, total_column, load, unit: load / usage };
    (usage >= min_usage && !is_unlimited).then_some(budget)
}

impl Budget {
    /// Keeps the column that holds the total in the working set.
    pub(super) fn activate_total(&self, columns: &mut Variables) {
        if let Some((column, _)) = self.total_column {
            (columns.is_active[column], columns.points[column].movement) = (true, 1.0);
        }
    }

    /// Lowers the budget by `share` of its load in a new `engine`, which has its row and its total.
    pub(super) fn add_margin(
        &self,
        engine: &mut Engine,
        problem: &Problem,
        share: f64,
        typical_cost: f64,
    ) {
        let (row, mut price) = (self.row, MARGIN_COST * typical_cost / self.unit);
        let (side, index, range, step) = match self.total_column {
            Some((column, value)) => {
                price += problem.objective[column] / value.abs();
                let range = problem.column_upper[column] - problem.column_lower[column];
                (&mut engine.columns, column, range, value.abs())
            }
            None => {
                (&mut engine.rows, row, problem.row_upper[row] - problem.row_lower[row], self.sign)
            }
        };
        let size = (share * self.load / step.abs()).round().min(range);
        let (block, lane) = side.get_block(index);
        match step > 0.0 {
            true => block.upper[lane] -= size as f32,
            false => block.lower[lane] += size as f32,
        }
        engine.elastic_rows.push(ElasticRow {
            position: engine.rows.ordering.positions[row] as usize,
            sign: self.sign as f32,
            size: (size * step.abs()) as f32,
            price: price as f32,
        });
    }
}
