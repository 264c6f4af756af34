//! States the conflict of a job's linear model in the user's constraints.

use std::{
    sync::atomic::AtomicBool,
    time::{Duration, Instant},
};

use shunter_model::{Array, Problem, describe_conflict};
use shunter_presolve::{Mode, Options, presolve};
use shunter_reformulate::JobModel;
use shunter_relax::{Limits, LpStatus, Simplex};

/// After this long, a conflict keeps its remaining redundant constraints.
const FILTER_TIMEOUT: Duration = Duration::from_secs(10);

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
    let rows = model.translate_conflict(rows, is_infeasible, should_stop);
    (describe_conflict(method, &model.linear.row_names, &rows), rows)
}

/// Returns a certified Farkas ray of `problem`, with one multiplier for each row.
pub(crate) fn solve_for_ray(problem: &Problem, should_stop: &dyn Fn() -> bool) -> Option<Vec<f64>> {
    let mut simplex = Simplex::new(problem);
    let limits = Limits { should_stop: Some(should_stop), ..Limits::default() };
    let is_certified = simplex.solve(&limits) == LpStatus::Infeasible
        && simplex.certify(f64::INFINITY).bound.reaches(f64::INFINITY);
    is_certified.then(|| simplex.get_farkas_ray().to_vec())
}
