//! Rows that limit a resource which many columns share, such as a fleet.
//!
//! A relaxation fills them, and a repair then needs more of the resource. So a dive keeps a margin,
//! and the repair spends it only where nothing else works.

use shunter_model::{Problem, ProblemBuilder};

/// The columns of a budget sum to at least this in the relaxation.
const MIN_USAGE: f64 = 15.0;
const MIN_ROW_LENGTH: usize = 8;
/// A margin can be infeasible, so a dive may buy it back at this many typical costs a unit.
const MARGIN_COST: f64 = 100.0;

#[derive(Clone, Copy, Debug)]
pub struct Budget {
    pub row: usize,
    /// 1 if the resource is used up as the activity rises, and otherwise -1.
    pub sign: f64,
    /// In an equation, the column that holds the total, and its coefficient. Its bound is the limit.
    pub total_column: Option<(usize, f64)>,
    /// The use of the resource in the relaxation, and its mean for one unit of a column.
    pub load: f64,
    pub unit: f64,
}

pub fn find_budgets(problem: &Problem, values: &[f64]) -> Vec<Budget> {
    let rows = (0..problem.row_count()).filter(|&row| problem.get_row(row).len() >= MIN_ROW_LENGTH);
    rows.filter_map(|row| describe_budget(problem, values, row)).collect()
}

fn describe_budget(problem: &Problem, values: &[f64], row: usize) -> Option<Budget> {
    let entries = problem.get_row(row).iter();
    let mut singletons = entries.clone().filter(|entry| problem.get_column(entry.0).len() == 1);
    let (sign, total_column) = match (problem.row_lower[row], problem.row_upper[row]) {
        (lower, upper) if lower == upper => {
            let total = singletons.clone().find(|entry| values[entry.0] >= MIN_USAGE)?;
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
    (usage >= MIN_USAGE && !is_unlimited).then_some(budget)
}

/// Returns `problem` with each budget lowered by `share` of its load, and with one further column for
/// each that restores it.
pub fn add_margins(
    problem: &Problem,
    budgets: &[Budget],
    share: f64,
    typical_cost: f64,
) -> Problem {
    let mut builder = ProblemBuilder::default();
    for column in 0..problem.column_count() {
        let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
        builder.add_column(problem.objective[column], lower, upper, problem.is_integer[column]);
    }
    let mut budgets = budgets.iter().peekable();
    for row in 0..problem.row_count() {
        let (mut lower, mut upper) = (problem.row_lower[row], problem.row_upper[row]);
        let slack = budgets.next_if(|budget| budget.row == row).map(|budget| {
            let mut margin = (share * budget.load).round();
            let mut cost = MARGIN_COST * typical_cost / budget.unit;
            if let Some((column, value)) = budget.total_column {
                let range = problem.column_upper[column] - problem.column_lower[column];
                let decrease = (margin / value.abs()).floor().min(range);
                builder.column_upper[column] -= decrease;
                margin = decrease * value.abs();
                cost += problem.objective[column] / value.abs();
            } else {
                margin = margin.min(upper - lower);
                *(if budget.sign > 0.0 { &mut upper } else { &mut lower }) -= budget.sign * margin;
            }
            (builder.add_column(cost, 0.0, margin, false), -budget.sign)
        });
        builder.add_row(lower, upper, problem.get_row(row).iter().chain(slack));
    }
    builder.build()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten columns sum to at most 50, by the row's side or by the bound of a total column.
    fn build_fleet_problem(has_total_column: bool) -> Problem {
        let mut builder = ProblemBuilder::default();
        let entries = [(); 10].map(|()| (builder.add_column(0.0, 0.0, 9.0, true), 1.0));
        if has_total_column {
            let total = builder.add_column(0.0, 0.0, 50.0, true);
            builder.add_row(0.0, 0.0, entries.into_iter().chain([(total, -1.0)]));
        } else {
            builder.add_row(f64::NEG_INFINITY, 50.0, entries);
        }
        builder.build()
    }

    #[test]
    fn a_margin_can_be_bought_back_in_both_forms_of_a_budget() {
        for total in [None, Some(50.0)] {
            let problem = build_fleet_problem(total.is_some());
            let create_point = |slack: f64| -> Vec<f64> {
                [5.0; 10]
                    .into_iter()
                    .chain(total.map(|total| total - slack))
                    .chain([slack])
                    .collect()
            };
            let budgets = find_budgets(&problem, &create_point(0.0));
            let tight = add_margins(&problem, &budgets, 0.1, 2.0);
            assert!(tight.verify_solution(&mut create_point(4.0)).is_err());
            assert_eq!(tight.verify_solution(&mut create_point(5.0)).unwrap(), 10.0 * MARGIN_COST);
        }
    }
}
