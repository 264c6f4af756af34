//! Decides which problems go to the dense engine.

use std::sync::Arc;

use shunter_dense::{DenseEngine, is_suitable};
use shunter_model::Problem;

use super::{
    model::{RootInput, RootModel},
    special::{Fallback, create_special_formulation},
};
use crate::{formulation::Formulation, pool::ThreadContext};

/// Returns an engine for a problem that gains nothing from the sparse LP and its cuts.
pub(super) fn select_without_lp(
    _context: &mut ThreadContext,
    input: &RootInput,
) -> Option<Formulation> {
    let problem = &input.presolved.problem;
    (is_knapsack(problem) && is_suitable(problem))
        .then(|| create_dense_formulation(problem.clone(), Fallback::new(input, None)))
}

/// Returns the dense engine if the root with its cuts is small enough for it.
pub(super) fn select_after_lp(
    _context: &mut ThreadContext,
    input: &RootInput,
    root: &Arc<RootModel>,
) -> Option<Formulation> {
    let problem = root.relaxation.lp.get_problem();
    is_suitable(problem)
        .then(|| create_dense_formulation(problem.clone(), Fallback::new(input, Some(root))))
}

/// Returns whether all columns are bounded integers, and the rows are nearly full.
fn is_knapsack(problem: &Problem) -> bool {
    let is_bounded = |column: usize| {
        problem.is_integer[column]
            && (problem.column_upper[column] - problem.column_lower[column]).is_finite()
    };
    (0..problem.column_count()).all(is_bounded)
        && 3 * problem.nonzero_count() > 2 * problem.row_count() * problem.column_count()
}

fn create_dense_formulation(problem: Problem, fallback: Fallback) -> Formulation {
    let node_work = 0.2 + 0.0005 * (problem.row_count() * problem.column_count()) as f64;
    create_special_formulation(fallback, node_work, move || DenseEngine::new(&problem))
}
