//! The limit on the values of integer columns.

use shunter_model::{EXACT_INTEGER_LIMIT, Model};

/// Refuses an integer column that is not fixed, and that a bound or a singleton row keeps beyond 2^53.
pub fn check_integer_magnitudes(model: &Model) -> Result<(), String> {
    let problem = &model.problem;
    let get_bounds = |column: usize| (problem.column_lower[column], problem.column_upper[column]);
    let implied_bounds = (0..problem.row_count()).filter_map(|row| {
        let entries = problem.get_row(row);
        let (column, value) = entries.iter().next().filter(|_| entries.len() == 1)?;
        let (first, second) = (problem.row_lower[row] / value, problem.row_upper[row] / value);
        Some((column, (first.min(second), first.max(second))))
    });
    let is_out_of_range = |&(column, (lower, upper)): &(usize, (f64, f64))| {
        problem.is_integer[column]
            && problem.column_lower[column] < problem.column_upper[column]
            // Contradicting bounds make the model infeasible.
            && lower <= problem.column_upper[column]
            && upper >= problem.column_lower[column]
            && lower.max(-upper) >= EXACT_INTEGER_LIMIT
    };
    let bounds = (0..problem.column_count()).map(|column| (column, get_bounds(column)));
    match bounds.chain(implied_bounds).find(is_out_of_range) {
        Some((column, _)) => Err(format!(
            "integer variable {} needs a magnitude of at least 2^53 (9e15), where floating point does \
             not represent every integer; rescale it or make it continuous",
            model.column_names[column]
        )),
        None => Ok(()),
    }
}
