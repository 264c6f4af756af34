//! The first magnitudes of a rounding, from which its step sizes follow.
//!
//! An integer column moves by about 1, and a continuous one by what balances that in its rows. In
//! these units, one primal weight suits models with and without big-M rows.

use shunter_model::Problem;

use crate::{evaluation::fill_values, executor::Executor};

/// Returns, by column, how far it moves when an integer column moves by 1.
pub fn estimate_column_magnitudes(model: &Problem) -> Vec<f64> {
    let mut columns: Vec<_> = model.is_integer.iter().map(|&flag| f64::from(flag)).collect();
    // Each pass reaches the continuous columns that are one row further from an integer one.
    for _ in 0..3 {
        if !columns.contains(&0.0) {
            break;
        }
        let get_size = |row| {
            let terms =
                model.get_row(row).iter().map(|(column, value)| value.abs() * columns[column]);
            terms.fold(0.0, f64::max)
        };
        let sizes: Vec<_> = (0..model.row_count()).map(get_size).collect();
        for (column, magnitude) in columns.iter_mut().enumerate().filter(|entry| *entry.1 == 0.0) {
            let ratios =
                model.get_column(column).iter().map(|(row, value)| sizes[row] / value.abs());
            let range = model.column_upper[column] - model.column_lower[column];
            *magnitude = compute_geometric_mean(ratios).unwrap_or(0.0).min(range);
        }
    }
    columns
        .iter_mut()
        .filter(|magnitude| **magnitude == 0.0)
        .for_each(|magnitude| *magnitude = 1.0);
    columns
}

/// `columns` are the magnitudes of the columns.
pub fn estimate_row_magnitudes(
    executor: &Executor,
    relaxation: &Problem,
    columns: &[f64],
) -> Vec<f64> {
    let get_magnitude = |row| {
        let terms =
            relaxation.get_row(row).iter().map(|(column, value)| value.abs() * columns[column]);
        compute_geometric_mean(terms).map_or(1.0, f64::recip)
    };
    let mut magnitudes = vec![0.0; relaxation.row_count()];
    fill_values(executor, &mut magnitudes, get_magnitude);
    magnitudes
}

/// Ignores zeros.
fn compute_geometric_mean(values: impl Iterator<Item = f64>) -> Option<f64> {
    let (mut sum, mut count) = (0.0, 0.0);
    for value in values.filter(|&value| value > 0.0) {
        (sum, count) = (if value == 1.0 { sum } else { sum + value.ln() }, count + 1.0);
    }
    (count > 0.0).then(|| f64::exp(sum / count))
}
