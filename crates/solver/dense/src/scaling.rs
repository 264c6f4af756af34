//! Power-of-two scaling, which changes no mantissa.

use shunter_model::Problem;

/// Returns the power of two that maps `magnitude` into `(0.5, 1]`, or 1 for a `magnitude` of zero.
#[inline]
pub fn get_normalizing_factor(magnitude: f64) -> f64 {
    if magnitude < f64::MIN_POSITIVE {
        return 1.0;
    }
    let exponent = (magnitude.to_bits() - 1) >> 52;
    f64::from_bits(2045u64.saturating_sub(exponent).max(1) << 52)
}

/// Returns the unit of each column. Integer columns keep the unit 1, and pass their scale through
/// the rows to the continuous columns.
pub fn compute_column_units(problem: &Problem) -> Vec<f64> {
    const ROUND_COUNT: usize = 3;
    let mut units: Vec<Option<f64>> =
        problem.is_integer.iter().map(|&is_integer| is_integer.then_some(1.0)).collect();
    for _ in 0..ROUND_COUNT {
        if units.iter().all(Option::is_some) {
            break;
        }
        let row_magnitudes: Vec<f64> = (0..problem.row_count())
            .map(|row| {
                let entries = problem.get_row(row).iter();
                entries
                    .filter_map(|(column, value)| Some(value.abs() * units[column]?))
                    .fold(0.0, f64::max)
            })
            .collect();
        for (column, unit) in units.iter_mut().enumerate().filter(|(_, unit)| unit.is_none()) {
            let entries = problem.get_column(column).iter();
            *unit = entries
                .filter(|&(row, _)| row_magnitudes[row] > 0.0)
                .map(|(row, value)| value.abs() / row_magnitudes[row])
                .reduce(f64::max)
                .map(|magnitude| {
                    // A unit above the range would hide the whole range in the tolerance.
                    let range = problem.column_upper[column] - problem.column_lower[column];
                    get_normalizing_factor(magnitude.max(1.0 / range).clamp(1e-12, 1e12))
                });
        }
    }
    units.into_iter().map(|unit| unit.unwrap_or(1.0)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn normalizing_factor_is_a_power_of_two() {
        for (magnitude, expected) in
            [(0.0, 1.0), (1.0, 1.0), (0.5, 2.0), (0.6, 1.0), (1000.0, 1.0 / 1024.0)]
        {
            assert_eq!(get_normalizing_factor(magnitude), expected);
        }
    }
}
