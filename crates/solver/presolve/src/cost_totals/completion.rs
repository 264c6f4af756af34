//! Maps a point of a [`CostRelaxation`] to its problem.

use shunter_model::Problem;

use super::CostRelaxation;

/// A smaller violation is the rounding error of a long sum.
const NEGLIGIBLE_VIOLATION: f64 = 1e-8;
/// Each trial of a move computes the activities of the rows of its column.
const MAX_TRIAL_COUNT: usize = 64;

impl CostRelaxation {
    /// Sets the totals in `values`, and moves one column of each row that their rounding violates.
    /// `problem` is the argument of [`Self::from_problem`]. The result may be infeasible.
    pub fn complete_totals(&self, problem: &Problem, values: &mut [f64]) {
        for (value, _) in values.iter_mut().zip(&*problem.is_integer).filter(|(_, flag)| **flag) {
            *value = value.round();
        }
        for &(column, row) in self.totals.iter().rev() {
            for value in list_total_values(problem, column, row, values) {
                values[column] = value;
                if self.repair_row(problem, row, values) || self.move_subtotal(problem, row, values)
                {
                    break;
                }
            }
        }
        for &(column, _) in &self.totals {
            for (row, _) in problem.get_column(column).iter() {
                self.repair_row(problem, row, values);
            }
        }
    }

    /// Returns whether `row` holds after a move of a continuous subtotal and of one of its terms.
    fn move_subtotal(&self, problem: &Problem, row: usize, values: &mut [f64]) -> bool {
        let change = compute_required_change(problem, row, values);
        self.totals.iter().any(|&(column, defining_row)| {
            let Some(coefficient) = find_coefficient(problem, row, column)
                .filter(|_| defining_row != row && !problem.is_integer[column])
            else {
                return false;
            };
            let old_value = values[column];
            values[column] += change / coefficient;
            let is_repaired = self.repair_row(problem, defining_row, values);
            if !is_repaired {
                values[column] = old_value;
            }
            is_repaired
        })
    }

    /// Returns whether `row` holds, after at most one move that adds to no other violation.
    fn repair_row(&self, problem: &Problem, row: usize, values: &mut [f64]) -> bool {
        let change = compute_required_change(problem, row, values);
        if change.abs() <= NEGLIGIBLE_VIOLATION {
            return true;
        }
        let create_move = |(column, coefficient): (usize, f64)| {
            let (step, is_integer) = (change / coefficient, problem.is_integer[column]);
            let step = if is_integer { step.abs().ceil().copysign(step) } else { step };
            let value = values[column] + step;
            let is_allowed = (!is_integer || problem.get_column(column).len() == 1)
                && (problem.column_lower[column]..=problem.column_upper[column]).contains(&value)
                && !self.is_total(column);
            is_allowed.then(|| (step * self.problem.objective[column], column, value))
        };
        let mut moves = Vec::from_iter(problem.get_row(row).iter().filter_map(create_move));
        let get_row_count = |column: usize| problem.get_column(column).len();
        moves.sort_by(|first, second| {
            get_row_count(first.1).cmp(&get_row_count(second.1)).then(first.0.total_cmp(&second.0))
        });
        moves.into_iter().take(MAX_TRIAL_COUNT).any(|(_, column, value)| {
            let rows = problem.get_column(column).iter().map(|entry| entry.0);
            let limits = Vec::from_iter(rows.clone().map(|other| match other == row {
                true => 0.0,
                false => compute_required_change(problem, other, values).abs(),
            }));
            let old_value = std::mem::replace(&mut values[column], value);
            let is_accepted = rows.zip(limits).all(|(other, limit)| {
                compute_required_change(problem, other, values).abs()
                    <= limit + NEGLIGIBLE_VIOLATION
            });
            values[column] = if is_accepted { value } else { old_value };
            is_accepted
        })
    }
}

fn find_coefficient(problem: &Problem, row: usize, column: usize) -> Option<f64> {
    problem.get_column(column).iter().find(|entry| entry.0 == row).map(|entry| entry.1)
}

/// Returns the change of the activity of `row` that removes its violation at `values`.
fn compute_required_change(problem: &Problem, row: usize, values: &[f64]) -> f64 {
    let activity = problem.compute_activity_and_magnitude(row, values).0;
    activity.max(problem.row_lower[row]).min(problem.row_upper[row]) - activity
}

/// Returns the values of `column` that are next to the one at which `row` is tight, the best one first.
fn list_total_values(problem: &Problem, column: usize, row: usize, values: &mut [f64]) -> Vec<f64> {
    let pivot = find_coefficient(problem, row, column).expect("a total is in its defining row");
    values[column] = 0.0;
    let activity = problem.compute_activity_and_magnitude(row, values).0;
    let [first, second] =
        [problem.row_lower[row], problem.row_upper[row]].map(|side| (side - activity) / pivot);
    let (lower, upper) = (first.min(second), first.max(second));
    let (tight, direction) = if lower.is_finite() { (lower, 1.0) } else { (upper, -1.0) };
    let rounded = direction * (direction * tight - NEGLIGIBLE_VIOLATION / pivot.abs()).ceil();
    let totals =
        if problem.is_integer[column] { vec![rounded, rounded - direction] } else { vec![tight] };
    let clamp_total =
        |total: f64| total.max(problem.column_lower[column]).min(problem.column_upper[column]);
    totals.into_iter().map(clamp_total).collect()
}
