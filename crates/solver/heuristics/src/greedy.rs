//! One greedy pass over the violated rows. It suits covering models, and fails quickly on others.

use shunter_model::Problem;

const TOLERANCE: f64 = 1e-9;
/// Bounds the work of the search, in passes over the matrix.
const MAX_PASS_COUNT: usize = 30;

/// Starts at the point nearest to 0, and satisfies each row by the moves with the least cost for the
/// violation that they remove. No move raises a violation. Returns `None` if a row has no such move.
pub fn find_greedy_point(problem: &Problem) -> Option<Vec<f64>> {
    let origin = crate::round_to_domains(problem, &vec![0.0; problem.column_count()]);
    let rows = 0..problem.row_count();
    let activities = rows.clone().map(|row| problem.compute_activity(row, &origin)).collect();
    let mut point = GreedyPoint { problem, values: origin, activities };
    let mut violated_rows: Vec<_> = rows.filter(|&row| point.is_violated(row)).collect();
    // A short row has the fewest alternatives.
    violated_rows.sort_by_key(|&row| problem.get_row(row).len());
    let (mut remaining_work, mut moves) = (MAX_PASS_COUNT * problem.nonzero_count(), Vec::new());
    for row in violated_rows {
        while point.is_violated(row) {
            let (column, step) = point.select_move(row, &mut remaining_work)?;
            point.move_column(column, step);
            moves.push((column, step));
        }
    }
    for (column, step) in moves {
        if step * problem.objective[column] > 0.0 && point.compute_gain(column, -step).is_some() {
            point.move_column(column, -step);
        }
    }
    Some(point.values)
}

struct GreedyPoint<'a> {
    problem: &'a Problem,
    values: Vec<f64>,
    activities: Vec<f64>,
}

impl GreedyPoint<'_> {
    /// Returns the further change of the activity that satisfies `row` after `change`.
    fn get_shortfall(&self, row: usize, change: f64) -> f64 {
        let activity = self.activities[row] + change;
        activity.max(self.problem.row_lower[row]).min(self.problem.row_upper[row]) - activity
    }

    fn is_violated(&self, row: usize) -> bool {
        self.get_shortfall(row, 0.0).abs() > TOLERANCE
    }

    /// Returns a column of `row` and its step.
    fn select_move(&self, row: usize, remaining_work: &mut usize) -> Option<(usize, f64)> {
        let (problem, shortfall) = (self.problem, self.get_shortfall(row, 0.0));
        let (mut best_move, mut best_ratio) = (None, f64::INFINITY);
        for (column, coefficient) in problem.get_row(row).iter() {
            *remaining_work = remaining_work.checked_sub(problem.get_column(column).len())?;
            let (mut step, value) = (shortfall / coefficient, self.values[column]);
            if problem.is_integer[column] {
                step = (step.abs() - TOLERANCE).ceil().copysign(step);
            }
            step = step.max(problem.column_lower[column] - value);
            step = step.min(problem.column_upper[column] - value);
            if let Some(gain) = self.compute_gain(column, step).filter(|&gain| gain > 0.0) {
                let ratio = step * problem.objective[column] / gain;
                if ratio < best_ratio {
                    (best_move, best_ratio) = (Some((column, step)), ratio);
                }
            }
        }
        best_move
    }

    /// Returns the sum of the shares by which `step` lowers the violations, or `None` if it raises one.
    fn compute_gain(&self, column: usize, step: f64) -> Option<f64> {
        self.problem.get_column(column).iter().try_fold(0.0, |gain, (row, coefficient)| {
            let [before, after] =
                [0.0, coefficient * step].map(|change| self.get_shortfall(row, change).abs());
            let share = if before > TOLERANCE { 1.0 - after / before } else { 0.0 };
            (after <= before.max(TOLERANCE)).then_some(gain + share)
        })
    }

    fn move_column(&mut self, column: usize, step: f64) {
        self.values[column] += step;
        for (row, coefficient) in self.problem.get_column(column).iter() {
            self.activities[row] += coefficient * step;
        }
    }
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;

    /// Each of three binary columns of cost 2 is in two of three rows, which ask for `1..=row_upper`.
    fn build_triangle(row_upper: f64, slack_cost: Option<f64>) -> Problem {
        let mut builder = ProblemBuilder::default();
        let columns = [(); 3].map(|()| builder.add_column(2.0, 0.0, 1.0, true));
        for row in 0..3 {
            let slack = slack_cost.map(|cost| builder.add_column(cost, 0.0, f64::INFINITY, false));
            let members = [columns[row], columns[(row + 1) % 3]].into_iter().chain(slack);
            builder.add_row(1.0, row_upper, members.map(|column| (column, 1.0)));
        }
        builder.build()
    }

    #[test]
    fn covers_rows_and_uses_a_slack_only_where_no_column_fits() {
        let cases =
            [(f64::INFINITY, None, 4.0), (f64::INFINITY, Some(9.0), 4.0), (1.0, Some(9.0), 11.0)];
        for (row_upper, slack_cost, expected) in cases {
            let problem = build_triangle(row_upper, slack_cost);
            let values = find_greedy_point(&problem).unwrap();
            assert_eq!(problem.compute_objective(&values), expected);
            assert!(
                (0..3)
                    .all(|row| (1.0..=row_upper).contains(&problem.compute_activity(row, &values)))
            );
        }
    }

    #[test]
    fn an_infeasible_partition_has_no_point() {
        assert_eq!(find_greedy_point(&build_triangle(1.0, None)), None);
    }
}
