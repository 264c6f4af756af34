//! How far coefficients magnify a violation within the feasibility tolerance.

use std::collections::VecDeque;

use shunter_model::Problem;

/// Returns the largest factor by which a chain of rows turns the violation of a row or of a continuous
/// bound into activity of another row. With `x <= 1e9 z` and `z <= 0` it is 1e9.
///
/// The chains are those of a breadth-first spanning forest of the continuous columns and their rows,
/// extended by one entry at each end.
pub(crate) fn estimate_amplification(problem: &Problem) -> f64 {
    let mut is_column_visited = problem.is_integer.to_vec();
    let (mut is_row_visited, mut queue) = (vec![false; problem.row_count()], VecDeque::new());
    let mut amplification = 1.0f64;
    for first_column in 0..problem.column_count() {
        if std::mem::replace(&mut is_column_visited[first_column], true) {
            continue;
        }
        // The changes of columns and activities that offset a unit change of `first_column`.
        let (mut smallest_change, mut largest_activity_change) = (1.0f64, 0.0f64);
        queue.push_back((first_column, 1.0f64));
        while let Some((column, change)) = queue.pop_front() {
            for (row, value) in problem.get_column(column).iter() {
                if problem.row_lower[row].is_infinite() && problem.row_upper[row].is_infinite() {
                    continue;
                }
                let activity_change = change * value.abs();
                smallest_change = smallest_change.min(change).min(activity_change);
                largest_activity_change = largest_activity_change.max(activity_change);
                if std::mem::replace(&mut is_row_visited[row], true) {
                    continue;
                }
                for (other, value) in problem.get_row(row).iter() {
                    if !std::mem::replace(&mut is_column_visited[other], true) {
                        queue.push_back((other, activity_change / value.abs()));
                    }
                }
            }
        }
        amplification = amplification.max(largest_activity_change / smallest_change);
    }
    amplification
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;

    #[test]
    fn factors_multiply_along_continuous_columns_only() {
        for (is_link_integer, expected) in [(false, 128.0 * 512.0), (true, 512.0)] {
            let mut builder = ProblemBuilder::default();
            let [first, link, last] = [false, is_link_integer, false]
                .map(|is_integer| builder.add_column(0.0, 0.0, 1.0, is_integer));
            builder.add_row(f64::NEG_INFINITY, 0.0, [(first, 1.0), (link, -128.0)]);
            builder.add_row(f64::NEG_INFINITY, 0.0, [(link, 1.0), (last, -512.0)]);
            assert_eq!(estimate_amplification(&builder.build()), expected);
        }
    }
}
