//! Makes an infeasible point feasible in a problem that charges for its violations.

use shunter_model::Problem;

use crate::{WorkingPoint, cutoff_rows::copy_columns, point::TOLERANCE};

/// The column that takes the violation of one row.
#[derive(Clone, Copy, Debug)]
pub struct ElasticColumn {
    pub row: usize,
    pub coefficient: f64,
    /// Whether the row limits a shared resource.
    pub is_budget: bool,
}

/// The elastic columns of a point. They follow the columns of its problem.
#[derive(Clone)]
pub struct ElasticRows {
    /// By ascending row.
    pub columns: Vec<ElasticColumn>,
    /// The point, and then the values of `columns`.
    pub values: Vec<f64>,
}

impl ElasticRows {
    /// Each violated row gets a column, and so does each of `budgets`: ascending pairs of a row and the
    /// sign of the changes that use it up.
    pub fn new(point: &WorkingPoint, budgets: &[(usize, f64)]) -> Self {
        let (problem, mut values, mut columns) = (&point.problem, point.values.clone(), Vec::new());
        let mut rows = point.violated_rows.clone();
        rows.extend(budgets.iter().map(|budget| budget.0 as u32));
        for row in rows.into_iter().map(|row| row as usize) {
            let activity = point.activities[row];
            let shortfall =
                activity.max(problem.row_lower[row]).min(problem.row_upper[row]) - activity;
            let shortfall = if shortfall.abs() > TOLERANCE { shortfall } else { 0.0 };
            let index = budgets.binary_search_by_key(&row, |budget| budget.0).ok();
            let sign = index.map(|index| budgets[index].1).filter(|sign| sign * shortfall <= 0.0);
            let entries = problem.get_row(row).values.iter();
            let largest = entries.fold(TOLERANCE, |largest, value| value.abs().max(largest));
            // Even a tiny violation is worth a share of the price.
            let local_coefficient = largest.min(4.0 * shortfall.abs()).copysign(shortfall);
            let coefficient = sign.map_or(local_coefficient, |sign| -sign * largest);
            columns.push(ElasticColumn { row, coefficient, is_budget: sign.is_some() });
            values.push((shortfall / coefficient).abs());
        }
        Self { columns, values }
    }

    /// Returns `problem`, which may have further rows, with the elastic columns at `prices`.
    /// Only that of an exceeded budget can rise.
    pub fn extend_problem(&self, problem: &Problem, prices: &[f64]) -> Problem {
        let mut builder = copy_columns(problem);
        let violations = &self.values[problem.column_count()..];
        let mut columns = self.columns.iter().zip(violations.iter().zip(prices)).peekable();
        for row in 0..problem.row_count() {
            let entry = columns.next_if(|(column, _)| column.row == row).map(
                |(column, (&violation, &price))| {
                    let upper =
                        if column.is_budget && violation > 0.0 { f64::INFINITY } else { violation };
                    (builder.add_column(price, 0.0, upper, false), column.coefficient)
                },
            );
            let entries = problem.get_row(row).iter().chain(entry);
            builder.add_row(problem.row_lower[row], problem.row_upper[row], entries);
        }
        builder.build()
    }
}
