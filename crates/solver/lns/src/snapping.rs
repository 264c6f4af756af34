//! Removes the noise that tolerances leave in continuous columns.
//!
//! A flow of 1 + 1e-9 makes its rows fractional, so the next sub-MIP widens them and adds noise of its own. Once
//! that nears the tolerance, most moves through those rows are refused (`journal/decisions/continuous-noise.md`).

use shunter_model::Problem;

/// Covers four decimal places, thirds and minutes.
const GRID_DENOMINATOR: f64 = 30_000.0;
/// What a candidate of a sub-MIP may violate.
const MAX_NOISE: f64 = 1e-6;
const ROUNDING_ERROR: f64 = 1e-10;

/// Moves each continuous value to a near multiple of `1 / GRID_DENOMINATOR` and into its bounds, except in the rows
/// whose violation that would increase.
pub fn snap_values(problem: &Problem, values: &mut [f64]) {
    let snap_value = |(column, &value): (usize, &f64)| {
        let nearest = (value * GRID_DENOMINATOR).round() / GRID_DENOMINATOR;
        let snapped = if (nearest - value).abs() <= MAX_NOISE { nearest } else { value };
        let snapped = snapped.max(problem.column_lower[column]).min(problem.column_upper[column]);
        (snapped != value && (snapped - value).abs() <= MAX_NOISE).then_some((column, snapped))
    };
    let continuous = values.iter().enumerate().filter(|entry| !problem.is_integer[entry.0]);
    let changes: Vec<_> = continuous.filter_map(snap_value).collect();
    if changes.is_empty() {
        return;
    }
    let original = values.to_vec();
    changes.iter().for_each(|&(column, value)| values[column] = value);
    let mut rows =
        Vec::from_iter(changes.iter().flat_map(|&(column, _)| problem.get_column(column).indices));
    while !rows.is_empty() {
        rows.sort_unstable();
        rows.dedup();
        for &row in std::mem::take(&mut rows) {
            let (row, entries) = (row as usize, problem.get_row(row as usize));
            let measure_violation = |values: &[f64]| {
                let activity: f64 =
                    entries.iter().map(|(column, value)| value * values[column]).sum();
                (problem.row_lower[row] - activity).max(activity - problem.row_upper[row]).max(0.0)
            };
            let violation = measure_violation(values);
            if violation <= ROUNDING_ERROR
                || violation <= measure_violation(&original) + ROUNDING_ERROR
            {
                continue;
            }
            for (column, _) in entries.iter() {
                if std::mem::replace(&mut values[column], original[column]) != original[column] {
                    rows.extend(problem.get_column(column).indices);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;

    #[test]
    fn noise_is_removed_unless_a_row_needs_it() {
        let mut builder = ProblemBuilder::default();
        (0..5).for_each(|_| _ = builder.add_column(1.0, 0.0, 9.0, false));
        builder.add_row(2.5, 2.5, [(0, 1.0), (1, 1.0)]);
        builder.add_row(1.0000005, 9.0, [(2, 1.0)]);
        builder.add_row(0.0, 0.0, [(2, 1.0), (3, -1.0)]);
        let mut values = [2.5 + 3e-8, -2e-8, 1.0000005, 1.0000005, 0.123456789];
        snap_values(&builder.build(), &mut values);
        assert_eq!(values, [2.5, 0.0, 1.0000005, 1.0000005, 0.123456789]);
    }
}
