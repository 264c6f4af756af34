//! Removes the rows that only bound the objective from above.

use shunter_model::{Problem, ProblemBuilder};

/// Returns `problem` with an empty row for each such row. No improvement of a feasible point violates one,
/// and its entries hide the slack columns.
pub fn clear_cutoff_rows(problem: &Problem) -> Problem {
    let cost_count = problem.objective.iter().filter(|&&cost| cost != 0.0).count();
    let is_cutoff_row = |row: usize| {
        let entries = problem.get_row(row);
        let mut ratios = entries.iter().map(|(column, value)| problem.objective[column] / value);
        let Some(first) =
            ratios.next().filter(|&ratio| ratio != 0.0 && entries.len() == cost_count)
        else {
            return false;
        };
        let other_side = if first > 0.0 { problem.row_lower[row] } else { problem.row_upper[row] };
        other_side.is_infinite() && ratios.all(|ratio| (ratio / first - 1.0).abs() < 1e-12)
    };
    if !(0..problem.row_count()).any(is_cutoff_row) {
        return problem.clone();
    }
    let mut builder = copy_columns(problem);
    for row in 0..problem.row_count() {
        match is_cutoff_row(row) {
            true => builder.add_row(f64::NEG_INFINITY, 0.0, []),
            false => builder.add_row(
                problem.row_lower[row],
                problem.row_upper[row],
                problem.get_row(row).iter(),
            ),
        };
    }
    builder.build()
}

/// Returns a builder with the columns and the objective of `problem`, and no rows.
pub(crate) fn copy_columns(problem: &Problem) -> ProblemBuilder {
    let mut builder = ProblemBuilder::default();
    builder.objective_offset = problem.objective_offset;
    for column in 0..problem.column_count() {
        let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
        builder.add_column(problem.objective[column], lower, upper, problem.is_integer[column]);
    }
    builder
}
