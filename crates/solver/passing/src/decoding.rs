//! Turns one tuple of each table into a point of the problem.

use shunter_model::Problem;

use crate::{
    Stocks,
    structure::{ColumnRole, Groups, RowCost, Scopes, StockChain},
};

const TOLERANCE: f64 = 1e-6;

pub struct Decoder {
    pub stocks: Stocks,
    pub groups: Groups,
    pub scopes: Scopes,
}

impl Decoder {
    /// `tuples` has an index for each scope. Where scopes disagree on a group, its first one decides.
    pub fn decode_tuples(&self, problem: &Problem, tuples: &[u16]) -> Vec<f64> {
        let (stocks, mut values) = (&self.stocks, self.groups.base_values.clone());
        for ((scope, &tuple), index) in self.scopes.list.iter().zip(tuples).zip(0..) {
            for &(position, pattern) in scope.tuples.get_list(tuple.into()) {
                let group = scope.groups[usize::from(position)] as usize;
                if self.scopes.by_group.get_list(group)[0] == index {
                    let changes =
                        self.groups.iterate_patterns(group).nth(pattern.into()).unwrap_or(&[]);
                    for (&column, &change) in
                        self.groups.columns.get_list(group).iter().zip(changes)
                    {
                        values[column as usize] += f64::from(change);
                    }
                }
            }
        }
        stocks.chains.iter().for_each(|chain| set_stocks(problem, chain, &mut values));
        let mut is_done = vec![false; problem.row_count()];
        for &role in &stocks.roles {
            if let ColumnRole::Slack(row) = role
                && !std::mem::replace(&mut is_done[row as usize], true)
            {
                RowCost::new(problem, &stocks.roles, &values, row as usize, |column, _| {
                    problem.objective[column]
                })
                .set_slacks(0.0, &mut values);
            }
        }
        for (column, value) in values.iter_mut().enumerate() {
            let rounded =
                if problem.is_integer[column] { (*value - 1e-6).ceil() + 0.0 } else { *value };
            *value = rounded.max(problem.column_lower[column]).min(problem.column_upper[column]);
        }
        values
    }
}

/// Expects the stocks of `chain` at 0. A cycle gets the lowest stocks that their bounds allow.
fn set_stocks(problem: &Problem, chain: &StockChain, values: &mut [f64]) {
    let (mut sums, mut sum, mut first_stock) = (Vec::with_capacity(chain.len()), 0.0, f64::MIN);
    for node in chain {
        let terms = problem.get_row(node.row).iter().map(|(column, value)| value * values[column]);
        sum += (node.scale * (terms.sum::<f64>() - problem.row_lower[node.row])).round();
        first_stock = match node.stock {
            Some(column) => {
                first_stock.max((problem.column_lower[column].max(-1e6) - 1e-4).ceil() - sum)
            }
            None => 0.0,
        };
        sums.extend(node.stock.map(|column| (column, sum)));
    }
    sums.into_iter().for_each(|(column, sum)| values[column] = first_stock + sum);
}

/// Repairs the rows for which one column suffices, such as the capacity of a depot. Returns the rows
/// that stay violated, with their violations.
pub fn fit_single_columns(problem: &Problem, values: &mut [f64]) -> Vec<(usize, f64)> {
    let mut activities = vec![0.0; problem.row_count()];
    let add_change = |activities: &mut [f64], column: usize, change: f64| {
        problem
            .get_column(column)
            .iter()
            .for_each(|(row, value)| activities[row] += value * change);
    };
    for (column, &value) in values.iter().enumerate().filter(|entry| *entry.1 != 0.0) {
        add_change(&mut activities, column, value);
    }
    let get_shortfall = |row: usize, activity: f64| {
        Some(activity.max(problem.row_lower[row]).min(problem.row_upper[row]) - activity)
            .filter(|shortfall| shortfall.abs() > TOLERANCE)
    };
    let rows = 0..problem.row_count();
    for row in rows.clone() {
        let Some(shortfall) = get_shortfall(row, activities[row]) else { continue };
        let find_change = |(column, value): (usize, f64)| {
            let change = shortfall / value;
            let change = if problem.is_integer[column] {
                (change.abs() - 1e-9).ceil().copysign(change)
            } else {
                change
            };
            let is_no_worse = |(row, value): (usize, f64)| {
                let [old, new] = [0.0, value * change]
                    .map(|shift| get_shortfall(row, activities[row] + shift).map(f64::abs));
                new <= old
            };
            ((problem.column_lower[column]..=problem.column_upper[column])
                .contains(&(values[column] + change))
                && problem.get_column(column).iter().all(is_no_worse))
            .then_some((problem.objective[column] * change, column, change))
        };
        let changes = problem.get_row(row).iter().filter_map(find_change);
        if let Some((_, column, change)) =
            changes.min_by(|first, second| first.0.total_cmp(&second.0))
        {
            values[column] += change;
            add_change(&mut activities, column, change);
        }
    }
    rows.filter_map(|row| Some((row, get_shortfall(row, activities[row])?.abs()))).collect()
}
