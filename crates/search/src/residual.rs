//! Removes the violations that the tolerances of the simplex method leave, by iterative refinement.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use shunter_model::{Problem, ProblemBuilder};
use shunter_propagate::get_representation_error;
use shunter_relax::{CertifiedBound, Limits, LpStatus, Simplex};

/// The factor on the corrections. It divides the tolerances of the LP and of its Farkas rays.
const MAGNIFICATION: f64 = 16_384.0;

pub(crate) enum Correction {
    /// The best verified point with the same integer columns.
    Solved(Vec<f64>),
    /// No point with these integer columns is exactly feasible.
    Infeasible,
    Undecided,
}

/// Solves for the changes to the continuous columns of `values` that remove its violations.
pub(crate) fn correct_solution(problem: &Problem, values: &[f64], stop: &AtomicBool) -> Correction {
    let columns = Vec::from_iter((0..values.len()).filter(|&column| !problem.is_integer[column]));
    let mut lp = Simplex::new(&build_residual_problem(problem, values, &columns));
    let should_stop = || stop.load(Relaxed);
    match lp.solve(&Limits { should_stop: Some(&should_stop), ..Limits::default() }) {
        LpStatus::Optimal => {
            let mut values = values.to_vec();
            for (&column, change) in columns.iter().zip(lp.get_column_values()) {
                values[column] += change / MAGNIFICATION;
            }
            let verdict = problem.verify_solution(&mut values);
            verdict.map_or(Correction::Undecided, |_| Correction::Solved(values))
        }
        LpStatus::Infeasible if lp.certify(f64::INFINITY).bound == CertifiedBound::INFEASIBLE => {
            Correction::Infeasible
        }
        _ => Correction::Undecided,
    }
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
