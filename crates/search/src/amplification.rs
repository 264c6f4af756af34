//! How far coefficients magnify a violation within the feasibility tolerance.

use std::collections::VecDeque;

use shunter_model::Problem;

/// The largest effects of a unit violation of a row or of a continuous bound, through a chain of rows.
/// With `x <= 1e9 z`, `z <= 0` and `x >= 100`, they are 1e9 and 1e7.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Amplification {
    /// The change of a row's activity.
    pub absolute: f64,
    /// The change of an activity or a column, relative to a nonzero side, bound or integer coefficient of it.
    pub relative: f64,
}

/// Returns the smallest nonzero magnitude of `numbers`, or infinity.
fn find_smallest_magnitude(numbers: impl IntoIterator<Item = f64>) -> f64 {
    numbers.into_iter().filter(|&number| number != 0.0).map(f64::abs).fold(f64::INFINITY, f64::min)
}

/// The chains are those of a breadth-first spanning forest of the continuous columns and their rows,
/// extended by one entry at each end.
pub(crate) fn estimate_amplification(problem: &Problem) -> Amplification {
    let smallest_constants = Vec::from_iter((0..problem.row_count()).map(|row| {
        let entries = problem.get_row(row).iter().filter(|entry| problem.is_integer[entry.0]);
        let sides = [problem.row_lower[row], problem.row_upper[row]];
        find_smallest_magnitude(entries.map(|entry| entry.1).chain(sides))
    }));
    let mut is_column_visited = problem.is_integer.to_vec();
    let (mut is_row_visited, mut queue) = (vec![false; problem.row_count()], VecDeque::new());
    let (mut absolute, mut relative) = (1.0f64, 1.0f64);
    for first_column in 0..problem.column_count() {
        if std::mem::replace(&mut is_column_visited[first_column], true) {
            continue;
        }
        // The changes of columns and activities that offset a unit change of `first_column`.
        let (mut smallest_change, mut largest_activity_change) = (1.0f64, 0.0f64);
        let mut largest_relative_change = 0.0f64;
        queue.push_back((first_column, 1.0f64));
        while let Some((column, change)) = queue.pop_front() {
            let bounds = [problem.column_lower[column], problem.column_upper[column]];
            // Fixing a column at its small value in a solution must not make that solution unacceptable.
            if bounds[0] != bounds[1] {
                largest_relative_change =
                    largest_relative_change.max(change / find_smallest_magnitude(bounds));
            }
            for (row, value) in problem.get_column(column).iter() {
                if problem.row_lower[row].is_infinite() && problem.row_upper[row].is_infinite() {
                    continue;
                }
                let activity_change = change * value.abs();
                smallest_change = smallest_change.min(change).min(activity_change);
                largest_activity_change = largest_activity_change.max(activity_change);
                largest_relative_change =
                    largest_relative_change.max(activity_change / smallest_constants[row]);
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
        absolute = absolute.max(largest_activity_change / smallest_change);
        relative = relative.max(largest_relative_change / smallest_change);
    }
    Amplification { absolute, relative }
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;

    #[test]
    fn factors_multiply_along_continuous_columns_only() {
        for (is_link_integer, absolute, relative) in
            [(false, 128.0 * 512.0, 32.0 * 512.0), (true, 512.0, 512.0)]
        {
            let mut builder = ProblemBuilder::default();
            let [first, link, last] = [(4.0, false), (1.0, is_link_integer), (1.0, false)]
                .map(|(upper, is_integer)| builder.add_column(0.0, 0.0, upper, is_integer));
            builder.add_row(f64::NEG_INFINITY, 0.0, [(first, 1.0), (link, -128.0)]);
            builder.add_row(f64::NEG_INFINITY, 0.0, [(link, 1.0), (last, -512.0)]);
            let expected = Amplification { absolute, relative };
            assert_eq!(estimate_amplification(&builder.build()), expected);
        }
    }
}
