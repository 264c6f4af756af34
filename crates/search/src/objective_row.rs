//! Turns the objective into a row.

use shunter_model::{Problem, SparseVector};
use shunter_relax::Simplex;

/// Returns `problem` with a row that keeps the objective at or below `limit`.
pub(crate) fn add_objective_row(problem: &Problem, limit: f64) -> Problem {
    let (indices, values): (Vec<u32>, Vec<f64>) =
        (0..).zip(problem.objective.iter().copied()).filter(|entry| entry.1 != 0.0).unzip();
    let mut lp = Simplex::new(problem);
    lp.add_rows([(
        f64::NEG_INFINITY,
        limit - problem.objective_offset,
        SparseVector { indices: &indices, values: &values },
    )]);
    lp.get_problem().clone()
}
