//! The relative error of rounded capacities, such as 168189.6825, in each connected component.

use super::digits::compute_relative_error;
use crate::Problem;

/// A side or the coefficient of an integer column with a larger relative error has too few digits to be rounded.
const MAX_CAPACITY_ERROR: f64 = 1e-6;
/// The same for the coefficient of a continuous column: the largest error at 8 significant digits.
const MAX_DEMAND_ERROR: f64 = 5e-8;

/// Returns for each continuous column the largest relative error in the rows that continuous columns
/// connect to it. It is 0 without a rounded number, and for an integer column.
pub(super) fn compute_component_errors(problem: &Problem) -> Vec<f64> {
    let mut errors = vec![0.0; problem.column_count()];
    let mut is_column_visited = problem.is_integer.to_vec();
    let mut is_row_visited = vec![false; problem.row_count()];
    let mark_visited = |flag: &mut bool| !std::mem::replace(flag, true);
    let mut columns = Vec::new();
    for first_column in 0..problem.column_count() {
        columns.extend(mark_visited(&mut is_column_visited[first_column]).then_some(first_column));
        let (mut index, mut largest_error) = (0, 0.0);
        while let Some(&column) = columns.get(index) {
            let rows = problem.get_column(column).iter().map(|(row, _)| row);
            for row in rows.filter(|&row| mark_visited(&mut is_row_visited[row])) {
                largest_error = compute_row_error(problem, row).max(largest_error);
                let neighbors = problem.get_row(row).iter().map(|(neighbor, _)| neighbor);
                columns
                    .extend(neighbors.filter(|&other| mark_visited(&mut is_column_visited[other])));
            }
            index += 1;
        }
        columns.drain(..).for_each(|column| errors[column] = largest_error);
    }
    errors
}

fn compute_row_error(problem: &Problem, row: usize) -> f64 {
    let terms = problem.get_row(row).iter().map(|(column, value)| {
        (value, if problem.is_integer[column] { MAX_CAPACITY_ERROR } else { MAX_DEMAND_ERROR })
    });
    let sides =
        [problem.row_lower[row], problem.row_upper[row]].map(|side| (side, MAX_CAPACITY_ERROR));
    (terms.chain(sides))
        .filter_map(|(value, limit)| compute_relative_error(value).filter(|&error| error <= limit))
        .fold(0.0, f64::max)
}
