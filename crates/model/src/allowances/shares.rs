//! Finds the continuous columns that a rounded capacity, such as 168189.6825, can limit.

use super::digits::is_large_decimal;
use crate::Problem;

/// Returns for each column whether it is continuous, and rows and continuous columns connect it to a
/// row with a large decimal.
pub(super) fn find_large_decimal_columns(problem: &Problem) -> Vec<bool> {
    let has_large_decimal = |row: usize| {
        let sides = [problem.row_lower[row], problem.row_upper[row]];
        problem.get_row(row).values.iter().copied().chain(sides).any(is_large_decimal)
    };
    let mut is_row_visited = Vec::from_iter((0..problem.row_count()).map(has_large_decimal));
    let mut pending_rows =
        Vec::from_iter((0..problem.row_count()).filter(|&row| is_row_visited[row]));
    let mut is_connected = vec![false; problem.column_count()];
    while let Some(row) = pending_rows.pop() {
        for (column, _) in problem.get_row(row).iter() {
            if !problem.is_integer[column] && !std::mem::replace(&mut is_connected[column], true) {
                let rows = problem.get_column(column).iter().map(|(row, _)| row);
                pending_rows
                    .extend(rows.filter(|&row| !std::mem::replace(&mut is_row_visited[row], true)));
            }
        }
    }
    is_connected
}
