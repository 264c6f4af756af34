//! A Lagrangian bound from small integer programs on disjoint blocks of rows.
//!
//! With the duals of the relaxation, the objective is the LP bound plus nonnegative penalties: one
//! for the slack of each row, and one for each column that leaves its bound. The penalties are
//! divided among the blocks. What every integer point of a block must pay adds to the bound.

use shunter_model::{Problem, ProblemBuilder};

use crate::clustering::cluster_rows;

const FRACTIONAL_WEIGHT: f64 = 2.0;
const REDUCED_COST_QUANTILE: f64 = 0.2;
const INTEGRAL_ROW_SIZE: f64 = 0.2;
/// A row that is longer than this multiple of the mean, or a cut, joins a block only if the block
/// has `COVERAGE` of its weight.
const LONG_ROW_FACTOR: f64 = 8.0;
const COVERAGE: f64 = 0.9;
const UNBOUNDED_SHARE: f64 = 0.9;

/// An integer program whose optimal value adds to the bound.
pub struct Block {
    /// The objective is about 0 at the solution of the relaxation.
    pub problem: Problem,
    pub(crate) rows: Vec<usize>,
    pub(crate) columns: Vec<usize>,
    pub fractional_count: usize,
}

pub struct Relaxation<'a> {
    pub problem: &'a Problem,
    pub model_row_count: usize,
    pub values: &'a [f64],
    pub duals: &'a [f64],
}

impl Relaxation<'_> {
    fn is_fractional(&self, column: usize) -> bool {
        self.problem.is_integer[column]
            && (self.values[column] - self.values[column].round()).abs() > 0.02
    }

    pub fn create_blocks(&self, size_limit: f64, seed: u64) -> Vec<Block> {
        let problem = self.problem;
        let get_price = |column: usize| {
            problem
                .get_column(column)
                .iter()
                .map(|(row, value)| self.duals[row] * value)
                .sum::<f64>()
        };
        let reduced_costs: Vec<f64> = (0..problem.column_count())
            .map(|column| problem.objective[column] - get_price(column))
            .collect();
        let weights = self.weigh_columns(&reduced_costs);
        let length_limit = LONG_ROW_FACTOR * f64::from(problem.rows.starts[self.model_row_count])
            / self.model_row_count as f64;
        let get_size = |row: usize| match problem.get_row(row) {
            entries if row >= self.model_row_count || entries.len() as f64 > length_limit => 0.0,
            entries if entries.iter().any(|entry| self.is_fractional(entry.0)) => 1.0,
            _ => INTEGRAL_ROW_SIZE,
        };
        let row_sizes: Vec<f64> = (0..problem.row_count()).map(get_size).collect();
        let mut clusters = cluster_rows(problem, &weights, &row_sizes, size_limit, seed);
        let mut row_counts = vec![0.0; problem.column_count()];
        let get_pull = |row: usize| if self.duals[row].abs() > 1e-6 { 1.0 } else { IDLE_PULL };
        clusters.iter().flatten().for_each(|&row| {
            problem.get_row(row).iter().for_each(|entry| row_counts[entry.0] += get_pull(row))
        });
        let mut is_taken: Vec<bool> = row_sizes.iter().map(|&size| size > 0.0).collect();
        let row_weights: Vec<f64> = (0..problem.row_count())
            .map(|row| problem.get_row(row).iter().map(|entry| weights[entry.0]).sum())
            .collect();
        let mut blocks = Vec::new();
        for rows in &mut clusters {
            let mut shares = std::collections::BTreeMap::new();
            for &row in rows.iter() {
                problem.get_row(row).iter().for_each(|(column, _)| {
                    *shares.entry(column).or_insert(0.0) += get_pull(row) / row_counts[column]
                });
            }
            let mut coverages = std::collections::BTreeMap::new();
            for (&column, &share) in shares.iter() {
                for (row, _) in problem.get_column(column).iter().filter(|entry| !is_taken[entry.0])
                {
                    *coverages.entry(row).or_insert(0.0) +=
                        weights[column] * f64::min(1.0, 2.0 * share) / row_weights[row];
                }
            }
            for (row, _) in coverages.into_iter().filter(|entry| entry.1 >= COVERAGE) {
                is_taken[row] = true;
                rows.push(row);
                problem
                    .get_row(row)
                    .iter()
                    .for_each(|(column, _)| _ = shares.entry(column).or_insert(0.0));
            }
            let fractional_count =
                shares.keys().filter(|&&column| self.is_fractional(column)).count();
            if fractional_count > 0 {
                let columns: Vec<usize> = shares.keys().copied().collect();
                let mut builder = ProblemBuilder::default();
                for (&column, &share) in &shares {
                    let (lower, upper) =
                        (problem.column_lower[column], problem.column_upper[column]);
                    let bound = if reduced_costs[column] > 0.0 { lower } else { upper };
                    let factor = if bound.is_infinite() {
                        0.0
                    } else if (upper - lower).is_infinite() {
                        UNBOUNDED_SHARE
                    } else {
                        1.0
                    };
                    let cost = factor * share * reduced_costs[column];
                    builder.objective_offset -= if cost != 0.0 { cost * bound } else { 0.0 };
                    builder.add_column(cost, lower, upper, problem.is_integer[column]);
                }
                for &row in rows.iter() {
                    let entries = problem
                        .get_row(row)
                        .iter()
                        .map(|(column, value)| (columns.binary_search(&column).unwrap(), value));
                    let (lower, upper, dual) =
                        (problem.row_lower[row], problem.row_upper[row], self.duals[row]);
                    if lower != upper && dual != 0.0 {
                        entries
                            .clone()
                            .for_each(|(column, value)| builder.objective[column] += dual * value);
                        builder.objective_offset -= dual * if dual > 0.0 { lower } else { upper };
                    }
                    builder.add_row(lower, upper, entries);
                }
                blocks.push(Block {
                    problem: builder.build(),
                    rows: std::mem::take(rows),
                    columns,
                    fractional_count,
                });
            }
        }
        blocks
    }

    /// A column is important if it is fractional or cheap to move.
    fn weigh_columns(&self, reduced_costs: &[f64]) -> Vec<f64> {
        let mut magnitudes: Vec<f64> = reduced_costs.iter().map(|cost| cost.abs()).collect();
        let rank = ((REDUCED_COST_QUANTILE + 0.3) * magnitudes.len() as f64) as usize;
        let scale = 0.3 * magnitudes.select_nth_unstable_by(rank, f64::total_cmp).1.max(1e-9);
        let weigh = |(column, cost): (usize, &f64)| {
            if self.is_fractional(column) {
                FRACTIONAL_WEIGHT
            } else {
                (1.0 + cost.abs() / scale).powi(-2)
            }
        };
        reduced_costs.iter().enumerate().map(weigh).collect()
    }
}
const IDLE_PULL: f64 = 0.1;
