//! Bounds a leaf by iterative refinement.
//!
//! If rows are dependent up to their rounding, the tolerance of the simplex method keeps the bound of a leaf far
//! below its exactly feasible points (`journal/rounded_probabilities_fail_maintenance_job.md`).

use shunter_model::{Problem, ProblemBuilder};
use shunter_propagate::get_representation_error;
use shunter_relax::{CertifiedBound, Limits, LpStatus, Simplex};

/// The factor on the changes, which divides the tolerances of the LP. As a power of two, it rounds nothing.
const MAGNIFICATION: f64 = 16_384.0;
/// The second round has smaller residuals, and so less rounding error in its bound.
const ROUND_COUNT: usize = 2;

/// Returns a bound above `threshold` on the exactly feasible points with the integer columns of `values`.
pub(crate) fn prove_refined_bound(
    problem: &Problem,
    values: &[f64],
    threshold: f64,
    should_stop: &dyn Fn() -> bool,
) -> Option<CertifiedBound> {
    let columns = Vec::from_iter((0..values.len()).filter(|&column| !problem.is_integer[column]));
    let mut values = values.to_vec();
    for _ in 0..ROUND_COUNT {
        let mut lp = Simplex::new(&build_enclosing_problem(problem, &values, &columns));
        lp.refuse_inexact_points();
        let limits = Limits { should_stop: Some(should_stop), ..Limits::default() };
        let status = lp.solve(&limits);
        (status == LpStatus::Optimal).then_some(())?;
        let objective = problem.compute_objective(&values);
        let terms = problem.objective.iter().zip(&values).map(|(cost, value)| (cost * value).abs());
        let error = 4.0 * f64::EPSILON * (problem.objective_offset.abs() + terms.sum::<f64>());
        let target = MAGNIFICATION * (threshold - objective + 2.0 * error);
        let change = lp.certify(target).bound.get_value() / MAGNIFICATION;
        let error = error + f64::EPSILON * change.abs();
        let bound = change
            .is_finite()
            .then(|| CertifiedBound::from_value_and_error(objective + change, error));
        if bound.is_some_and(|bound| bound.get_value() > threshold) {
            return bound;
        }
        for (&column, change) in columns.iter().zip(lp.get_column_values()) {
            values[column] += change / MAGNIFICATION;
        }
    }
    None
}

/// Returns an LP in the magnified changes to the ascending `columns`. Its limits are rounded outward, so that it
/// contains each exactly feasible point.
fn build_enclosing_problem(problem: &Problem, values: &[f64], columns: &[usize]) -> Problem {
    let magnify_upper = |limit: f64| MAGNIFICATION * (limit + 2.0 * f64::EPSILON * limit.abs());
    let compute_distance = |low: f64, high: f64| match high - low {
        distance if distance == 0.0 || distance.is_infinite() => distance,
        distance => distance + get_representation_error(low) + get_representation_error(high),
    };
    let mut builder = ProblemBuilder::default();
    for &column in columns {
        let decrease = compute_distance(problem.column_lower[column], values[column]);
        let increase = compute_distance(values[column], problem.column_upper[column]);
        builder.add_column(
            problem.objective[column],
            -magnify_upper(decrease),
            magnify_upper(increase),
            false,
        );
    }
    for row in 0..problem.row_count() {
        let (lower, upper) = problem.compute_activity_range(row, values, 1.0);
        let restrict_entry = |(column, value)| Some((columns.binary_search(&column).ok()?, value));
        let entries = problem.get_row(row).iter().filter_map(restrict_entry);
        builder.add_row(-magnify_upper(-lower), magnify_upper(upper), entries);
    }
    builder.build()
}
