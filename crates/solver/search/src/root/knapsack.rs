//! Runs dynamic programming for a one-row knapsack, beside the tree search of the other threads.
//!
//! Each of the two solves knapsacks on which the other takes hours (journal/decisions/knapsack.md).

use shunter_engine::{Request, SearchContext, Submission};
use shunter_knapsack::{
    KnapsackResult, compute_relaxation_bound, compute_state_limit, is_suitable, solve_knapsack,
};
use shunter_model::{Problem, ProblemBuilder};
use shunter_relax::CertifiedBound;
use shunter_tree::{Exploration, Statistics};

use super::{
    dense::{get_spare_memory_bytes, start_dense_search},
    model::RootInput,
};
use crate::{formulation::Formulation, pool::ThreadContext};

/// A sub-MIP has a small work budget, which dynamic programming does not observe.
const SUB_MIP_STATE_LIMIT: usize = 1 << 12;

pub(super) fn select_engine(context: &mut ThreadContext, input: &RootInput) -> Option<Formulation> {
    let problem = &input.presolved.problem;
    let has_cardinality_column = input.presolved.cardinality_column.is_some();
    if problem.row_count() != 1 + usize::from(has_cardinality_column) {
        return None;
    }
    let knapsack =
        if has_cardinality_column { remove_cardinality(problem) } else { problem.clone() };
    if !is_suitable(&knapsack) {
        return None;
    }
    let is_limited = context.shared.settings.limits_engine_work;
    let spare_bytes = get_spare_memory_bytes(context.shared);
    let state_limit =
        if is_limited { SUB_MIP_STATE_LIMIT } else { compute_state_limit(spare_bytes) };
    let columns = input.columns.clone();
    let job = move |context: &mut ThreadContext| {
        context.columns = Some(columns);
        let shared = context.shared;
        // On one thread, the tree has no bound until this job ends.
        if !is_limited {
            shared.raise_root_bound(compute_relaxation_bound(&knapsack));
        }
        let mut knapsack_context = KnapsackContext { parent: context, has_cardinality_column };
        let result = solve_knapsack(&knapsack, &mut knapsack_context, state_limit);
        context.flush_statistics();
        shared.raise_root_bound(match result {
            KnapsackResult::Closed => CertifiedBound::INFEASIBLE,
            KnapsackResult::Open(bound) => bound,
        });
    };
    context.shared.update_state(|state| state.jobs.push_back(Box::new(job)));
    Some(start_dense_search(context, problem, input, None))
}

/// Returns `problem` without its last column and its last row, which only define the item count.
fn remove_cardinality(problem: &Problem) -> Problem {
    let mut builder = ProblemBuilder::default();
    builder.objective_offset = problem.objective_offset;
    for column in 0..problem.column_count() - 1 {
        let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
        builder.add_column(problem.objective[column], lower, upper, problem.is_integer[column]);
    }
    builder.add_row(problem.row_lower[0], problem.row_upper[0], problem.get_row(0).iter());
    builder.build()
}

/// Appends the item count to each solution.
struct KnapsackContext<'a> {
    parent: &'a mut dyn SearchContext,
    has_cardinality_column: bool,
}

impl SearchContext for KnapsackContext<'_> {
    fn get_threshold(&self) -> f64 {
        self.parent.get_threshold()
    }

    fn poll_request(&mut self) -> Request {
        self.parent.poll_request()
    }

    fn submit_solution(&mut self, values: &[f64]) -> Submission {
        let item_count = self.has_cardinality_column.then(|| values.iter().sum());
        self.parent.submit_solution(&[values, item_count.as_slice()].concat())
    }

    fn record_statistics(&mut self, statistics: Statistics) {
        self.parent.record_statistics(statistics);
    }

    fn share_work(&mut self, exploration: Exploration, retained_index: usize) {
        self.parent.share_work(exploration, retained_index);
    }
}
