//! Removes the violations that the tolerances of the simplex method leave, by iterative refinement.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use shunter_model::{FEASIBILITY_TOLERANCE, Problem, ProblemBuilder, ViolationKind};
use shunter_propagate::get_representation_error;
use shunter_relax::{CertifiedBound, Limits, LpStatus, Simplex};

use crate::least_violation::Tolerances;

/// The factor on the corrections. It divides the tolerances of the LP and of its Farkas rays.
const MAGNIFICATION: f64 = 16_384.0;
/// A further factor for changes that stay within the feasibility tolerance.
const LOCAL_MAGNIFICATION: f64 = 16_384.0;

pub(crate) enum Correction {
    /// The best verified point with the same integer columns.
    Solved(Vec<f64>),
    /// No point with these integer columns is exactly feasible.
    Infeasible,
    Undecided,
}

/// Solves for the changes to the continuous columns of `values` that remove its violations.
pub(crate) fn correct_solution(problem: &Problem, values: &[f64], stop: &AtomicBool) -> Correction {
    solve_residual_problem(problem, values, true, stop)
}

/// As [`correct_solution`]. Without `needs_proof` an infeasible LP is undecided, since its certificate can take
/// seconds of rational arithmetic.
pub(crate) fn solve_residual_problem(
    problem: &Problem,
    values: &[f64],
    needs_proof: bool,
    stop: &AtomicBool,
) -> Correction {
    let columns = Vec::from_iter((0..values.len()).filter(|&column| !problem.is_integer[column]));
    let mut lp = Simplex::new(&build_residual_problem(problem, values, &columns));
    let should_stop = || stop.load(Relaxed);
    let status = lp.solve(&Limits { should_stop: Some(&should_stop), ..Limits::default() });
    tracing::trace!(?status, needs_proof, "residual LP");
    match status {
        LpStatus::Optimal => {
            let mut values = values.to_vec();
            for (&column, change) in columns.iter().zip(lp.get_column_values()) {
                values[column] += change / MAGNIFICATION;
            }
            let verdict = problem.verify_solution(&mut values);
            verdict.map_or(Correction::Undecided, |_| Correction::Solved(values))
        }
        LpStatus::Infeasible
            if needs_proof && lp.certify(f64::INFINITY).bound == CertifiedBound::INFEASIBLE =>
        {
            Correction::Infeasible
        }
        _ => Correction::Undecided,
    }
}

/// Returns a point within the feasibility tolerance of `values` that keeps only the violations that
/// `tolerances` grants. It resolves a smaller excess than [`correct_solution`], and is not verified.
pub(crate) fn remove_small_excess(
    problem: &Problem,
    values: &[f64],
    tolerances: &Tolerances,
    stop: &AtomicBool,
) -> Option<Vec<f64>> {
    let columns = Vec::from_iter((0..values.len()).filter(|&column| !problem.is_integer[column]));
    let residual = build_residual_problem(problem, values, &columns);
    let (mut row_margins, mut column_margins) =
        (vec![0.0; problem.row_count()], vec![0.0; columns.len()]);
    for (kind, index, amount) in problem.iterate_violations(values) {
        let margin =
            MAGNIFICATION * amount.min(tolerances.get_tolerance(problem, values, (kind, index)));
        match kind {
            ViolationKind::Row => row_margins[index] = margin,
            _ => column_margins[columns.binary_search(&index).ok()?] = margin,
        }
    }
    let convert_limits = |limits: &[f64], sign: f64, margins: &[f64], radius: f64| {
        let widened = limits.iter().zip(margins).map(|(limit, margin)| limit + sign * margin);
        widened.map(|limit| LOCAL_MAGNIFICATION * limit.clamp(-radius, radius)).collect()
    };
    let radius = MAGNIFICATION * FEASIBILITY_TOLERANCE;
    let mut lp = Simplex::new(&Problem {
        column_lower: convert_limits(&residual.column_lower, -1.0, &column_margins, radius),
        column_upper: convert_limits(&residual.column_upper, 1.0, &column_margins, radius),
        row_lower: convert_limits(&residual.row_lower, -1.0, &row_margins, f64::INFINITY),
        row_upper: convert_limits(&residual.row_upper, 1.0, &row_margins, f64::INFINITY),
        ..residual
    });
    let should_stop = || stop.load(Relaxed);
    let status = lp.solve(&Limits { should_stop: Some(&should_stop), ..Limits::default() });
    let mut values = values.to_vec();
    for (&column, change) in columns.iter().zip(lp.get_column_values()) {
        values[column] += change / (MAGNIFICATION * LOCAL_MAGNIFICATION);
    }
    (status == LpStatus::Optimal).then_some(values)
}

/// Returns the LP in the magnified changes to the ascending `columns`, widened by the rounding error.
fn build_residual_problem(problem: &Problem, values: &[f64], columns: &[usize]) -> Problem {
    let shift_range = |lower: f64, upper: f64, value: f64, error: f64| {
        (MAGNIFICATION * (lower - value - error), MAGNIFICATION * (upper - value + error))
    };
    let mut builder = ProblemBuilder::default();
    for &column in columns {
        let (value, error) = (values[column], get_representation_error(values[column]));
        let (lower, upper) =
            shift_range(problem.column_lower[column], problem.column_upper[column], value, error);
        builder.add_column(problem.objective[column], lower, upper, false);
    }
    for row in 0..problem.row_count() {
        let entries = problem.get_row(row);
        let (lower, upper) = problem.compute_activity_range(row, values, 1.0);
        let (lower, upper) = shift_range(lower, upper, 0.0, 0.0);
        let restrict_entry = |(column, value)| Some((columns.binary_search(&column).ok()?, value));
        builder.add_row(lower, upper, entries.iter().filter_map(restrict_entry));
    }
    builder.build()
}
