//! Branch and bound on first-order bounds, for a problem whose simplex root has not finished.
//!
//! A node costs seconds and gains little (`journal/large-bound.md`), so this tree starts only after the
//! cuts and the neighbourhoods have stalled. It makes the search complete. A simplex formulation
//! replaces it as soon as there is one.

mod node;
mod probing;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use shunter_first_order::{FirstOrderSolver, RunOptions};
use shunter_model::Problem;
use shunter_root::FirstOrderRoot;

use self::node::FirstOrderEngine;
use super::balance::measure_gap;
use crate::{
    domain::{Domain, Infeasible},
    formulation::Formulation,
    pool::Shared,
    relaxation::apply_reduced_costs,
    restriction::Restriction,
    root::schedule_reduced_root,
};

/// A region with at most this many entries in unfixed columns goes to the simplex method.
const SIMPLEX_NONZERO_COUNT: usize = 100_000;
/// The simplex root starts again if reduced costs leave at most this share of the entries.
const RESTART_NONZERO_SHARE: f64 = 0.5;
/// The estimated microseconds of a node.
const NODE_WORK: f64 = 1e6;
const LP_TOLERANCE: f64 = 1e-8;
/// The range of the work of the heuristics per unit of tree work.
const HEURISTIC_SHARE_RANGE: (f64, f64) = (0.25, 9.0);

/// The solved root, from which each node starts.
struct TreeRoot {
    /// Without cuts.
    problem: Problem,
    domain: Domain,
    solver: FirstOrderSolver,
    /// The cuts hold for points up to this objective, so it caps every bound.
    objective_limit: f64,
    simplex_nonzero_count: usize,
    /// The bound and the objective when the tree began.
    initial_gap: (f64, f64),
}

/// Publishes the tree unless the pool has a formulation.
pub(super) fn start_tree(shared: &Shared, root: &FirstOrderRoot) {
    if root.get_bound().get_value().is_finite() {
        publish_tree(shared, root, SIMPLEX_NONZERO_COUNT);
    }
}

fn publish_tree(shared: &Shared, root: &FirstOrderRoot, simplex_nonzero_count: usize) {
    let problem = shared.prepared.get_problem();
    let mut tree_root = TreeRoot {
        problem: problem.clone(),
        domain: Domain::new(problem),
        solver: root.get_solver().clone(),
        objective_limit: root.get_objective_limit(),
        simplex_nonzero_count,
        initial_gap: measure_gap(shared),
    };
    let mut domain = tree_root.domain.clone();
    let threshold = shared.signals.threshold.load();
    if tree_root.fix_columns(&mut domain, &tree_root.solver, threshold).is_err() {
        return shared.raise_root_bound(shunter_relax::CertifiedBound::INFEASIBLE);
    }
    let share = tree_root.count_open_entries(&domain) as f64 / problem.nonzero_count() as f64;
    tracing::debug!(share, "first-order tree");
    tree_root.domain = domain.clone();
    let (columns, tree_root) = (Restriction::identity(problem.column_count()), Arc::new(tree_root));
    let formulation = Formulation::new(
        columns.into(),
        NODE_WORK,
        Box::new(move |_| Box::new(FirstOrderEngine { root: tree_root.clone() })),
    );
    let is_published = shared.update_state(|state| {
        let is_due = state.formulation.is_none() && !state.has_simplex_root;
        is_due.then(|| state.formulation = Some(formulation.into())).is_some()
    });
    if is_published && share <= RESTART_NONZERO_SHARE {
        schedule_reduced_root(shared, domain);
    }
}

impl TreeRoot {
    /// Propagates `domain`, with the reduced costs that `solver` certified for a region containing it.
    fn fix_columns(
        &self,
        domain: &mut Domain,
        solver: &FirstOrderSolver,
        threshold: f64,
    ) -> Result<(), Infeasible> {
        if threshold < self.objective_limit {
            apply_reduced_costs(domain, solver.get_reduced_costs(), threshold)?;
        }
        domain.propagate()
    }

    fn count_open_entries(&self, domain: &Domain) -> usize {
        let columns = (0..self.problem.column_count()).filter(|&column| !domain.is_fixed(column));
        columns.map(|column| self.problem.get_column(column).len()).sum()
    }

    /// Continues a copy of `start` within `domain`. Returns it with its certified bound.
    fn solve_region(
        &self,
        start: &FirstOrderSolver,
        domain: &Domain,
        iteration_limit: u64,
        should_stop: &dyn Fn() -> bool,
    ) -> (FirstOrderSolver, f64) {
        let mut solver = start.clone();
        for column in
            (0..self.problem.column_count()).filter(|&column| self.problem.is_integer[column])
        {
            solver.set_column_bounds(
                column,
                domain.get_lower()[column],
                domain.get_upper()[column],
            );
        }
        let should_stop = Some(should_stop);
        let options =
            RunOptions { thread_count: 1, iteration_limit, tolerance: LP_TOLERANCE, should_stop };
        solver.run(&options, |_| {});
        let bound = solver.certify().get_value().min(self.objective_limit);
        (solver, bound)
    }

    /// Divides the work between the heuristics and the tree by what each has gained since the tree began.
    fn balance_work(&self, shared: &Shared) {
        shared.update_state(|state| {
            let tree_gain = state.frontier.get_lowest_bound() - self.initial_gap.0;
            let objective = state.incumbent_objective.unwrap_or(f64::INFINITY);
            let ratio = (self.initial_gap.1 - objective) / tree_gain.max(0.0);
            let (lowest, highest) = HEURISTIC_SHARE_RANGE;
            if !state.has_simplex_root {
                state.heuristics.base_share =
                    if ratio.is_nan() { 1.0 } else { ratio.clamp(lowest, highest) };
            }
        });
    }
}
