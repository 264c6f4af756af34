//! Proven bounds on the absolute values of columns, which convert the rounding error of a
//! coefficient into one of the right-hand side.

use shunter_model::Problem;

/// An implied bound above this would weaken a cut more than having none.
const MAGNITUDE_LIMIT: f64 = 1e8;
const PASS_LIMIT: usize = 20;
/// Exceeds the rounding error of a row with 1e9 entries, relative to the sum of its terms.
const RELATIVE_MARGIN: f64 = 1e-6;

/// Returns for each column a bound on its absolute value in any feasible point, or infinity.
pub fn compute_magnitudes(problem: &Problem) -> Vec<f64> {
    // `bounds[column]` holds upper bounds on `-x` and `x`.
    let get_bounds = |column: usize| [-problem.column_lower[column], problem.column_upper[column]];
    let mut bounds: Vec<[f64; 2]> = (0..problem.column_count()).map(get_bounds).collect();
    let mut is_pending = vec![true; problem.row_count()];
    for _ in 0..PASS_LIMIT {
        // Alternating directions cross a chain of periods in one pass.
        for row in (0..problem.row_count()).chain((0..problem.row_count()).rev()) {
            if std::mem::take(&mut is_pending[row]) {
                for (sign, side) in [(1.0, problem.row_upper[row]), (-1.0, -problem.row_lower[row])]
                {
                    propagate_row(problem, row, sign, side, &mut bounds, &mut is_pending);
                }
            }
        }
    }
    bounds.into_iter().map(|[lower, upper]| lower.abs().max(upper.abs())).collect()
}

/// Replaces infinite bounds with those that `sign * row <= side` implies.
fn propagate_row(
    problem: &Problem,
    row: usize,
    sign: f64,
    side: f64,
    bounds: &mut [[f64; 2]],
    is_pending: &mut [bool],
) {
    let get_gain =
        |bounds: [f64; 2], value: f64| value.abs() * bounds[usize::from(sign * value < 0.0)];
    let (mut room, mut magnitude, mut infinite_count) = (side, side.abs(), 0);
    for (column, value) in problem.get_row(row).iter() {
        let gain = get_gain(bounds[column], value);
        if gain.is_finite() {
            (room, magnitude) = (room + gain, magnitude + gain.abs());
        } else {
            infinite_count += 1;
        }
    }
    if infinite_count > 1 || side.is_infinite() {
        return;
    }
    for (column, value) in problem.get_row(row).iter() {
        let (gain, direction) = (get_gain(bounds[column], value), usize::from(sign * value > 0.0));
        if bounds[column][direction].is_finite() || infinite_count == 1 && gain.is_finite() {
            continue;
        }
        let own_gain = if gain.is_finite() { gain } else { 0.0 };
        let bound = (room - own_gain + RELATIVE_MARGIN * magnitude) / value.abs();
        if bound.abs() <= MAGNITUDE_LIMIT {
            bounds[column][direction] = bound;
            problem.get_column(column).iter().for_each(|entry| is_pending[entry.0] = true);
        }
    }
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::compute_magnitudes;

    #[test]
    fn rows_bound_a_chain_but_not_a_ray() {
        let (mut builder, infinity) = (ProblemBuilder::default(), f64::INFINITY);
        for (lower, upper) in [(-infinity, infinity), (1.0, infinity), (0.0, 3.0), (0.0, infinity)]
        {
            builder.add_column(0.0, lower, upper, false);
        }
        builder.add_row(0.0, 0.0, [(0, 1.0), (1, 2.0)]);
        builder.add_row(-infinity, 1.0, [(1, 1.0), (2, -10.0)]);
        builder.add_row(0.0, infinity, [(1, -1.0), (3, 1.0)]);
        let magnitudes = compute_magnitudes(&builder.build());
        for (magnitude, expected) in magnitudes.into_iter().zip([62.0, 31.0, 3.0, infinity]) {
            assert!((expected..=1.001 * expected).contains(&magnitude), "{magnitude}, {expected}");
        }
    }
}
