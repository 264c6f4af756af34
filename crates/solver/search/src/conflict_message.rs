//! States the conflict of a job's linear model in the user's constraints.

use std::{
    sync::atomic::AtomicBool,
    time::{Duration, Instant},
};

use shunter_model::{AllowanceOptions, Array, Logic, Problem, apply_allowances, describe_conflict};
use shunter_presolve::{Mode, Options, presolve};
use shunter_reformulate::JobModel;
use shunter_relax::{Limits, LpStatus, Simplex};

use crate::relaxation::PRIMAL_TOLERANCE_FACTOR;

/// After this long, a conflict keeps its remaining redundant constraints.
const FILTER_TIMEOUT: Duration = Duration::from_secs(10);
/// A coefficient that is rounded to 6 places causes this error at a value of 20.
const SMALL_CONFLICT_LIMIT: f64 = 1e-5;
const SMALL_CONFLICT_NOTE: &str = "; they conflict by at most 1e-5 each, so a larger --feasibility-tolerance may admit a solution";

/// Returns the message and the rows of an infeasible job. `method` proved that `rows` of its linear model conflict.
pub fn explain_conflict(
    method: &str,
    model_blob: Array<u8>,
    rows: &[usize],
) -> (String, Vec<usize>) {
    let Ok(model) = JobModel::decode_blob(model_blob) else {
        return (describe_conflict(method, &[], rows), Vec::new());
    };
    let deadline = Instant::now() + FILTER_TIMEOUT;
    let should_stop = || Instant::now() > deadline;
    let is_infeasible = |problem: &Problem| {
        presolve(problem, &Options::new(Mode::Full), &AtomicBool::new(false)).is_err()
            || solve_for_ray(problem, &should_stop).is_some()
    };
    let (linear_rows, rows) = (rows, model.translate_conflict(rows, is_infeasible, should_stop));
    let is_small = !should_stop()
        && is_conflict_small(&model.linear.problem, linear_rows, is_infeasible)
        && !should_stop();
    let note = if is_small { SMALL_CONFLICT_NOTE } else { "" };
    (describe_conflict(method, &model.linear.row_names, &rows) + note, rows)
}

/// Returns whether the proof that `rows` conflict fails once each of them gets a further [`SMALL_CONFLICT_LIMIT`].
fn is_conflict_small(
    problem: &Problem,
    rows: &[usize],
    is_infeasible: impl Fn(&Problem) -> bool,
) -> bool {
    let subsystem = problem.extract_subsystem(rows, &problem.column_lower, &problem.column_upper);
    let options =
        AllowanceOptions { feasibility_tolerance: Some(SMALL_CONFLICT_LIMIT), fixings: Vec::new() };
    !is_infeasible(&apply_allowances(&subsystem, &Logic::default(), &options).0)
        && is_infeasible(&subsystem)
}

/// Returns a certified Farkas ray of `problem`, with one multiplier for each row.
pub(crate) fn solve_for_ray(problem: &Problem, should_stop: &dyn Fn() -> bool) -> Option<Vec<f64>> {
    let mut simplex = Simplex::new(problem);
    let limits = Limits { should_stop: Some(should_stop), ..Limits::default() };
    let mut status = simplex.solve(&limits);
    if status == LpStatus::Optimal {
        simplex.scale_primal_tolerances(PRIMAL_TOLERANCE_FACTOR);
        status = simplex.solve(&limits);
    }
    let is_certified = status == LpStatus::Infeasible
        && simplex.certify(f64::INFINITY).bound.reaches(f64::INFINITY);
    is_certified.then(|| simplex.get_farkas_ray().to_vec())
}
