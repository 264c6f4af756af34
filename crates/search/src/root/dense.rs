//! Decides which problems go to the dense engine .

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use shunter_dense::{CoreSearch, CoreStep, DenseEngine, is_suitable};
use shunter_engine::SearchContext;

use shunter_model::Problem;

use super::{
    model::{RootInput, RootModel},
    special::{Fallback, create_special_formulation},
};
use crate::{
    formulation::Formulation,
    pool::{Heuristic, ThreadContext},
    restriction::Restriction,
};

/// Before the tree search, all threads run the core search until it has spent this many nodes, and
/// [`CORE_STALL_FACTOR`] times the nodes up to its last improvement, or [`CORE_NODE_LIMIT`] nodes.
const CORE_STALL_NODE_COUNT: u64 = 40_000;
const CORE_STALL_FACTOR: u64 = 3;
const CORE_NODE_LIMIT: u64 = 1_000_000;

/// Returns an engine for a problem that gains nothing from the sparse LP and its cuts.
pub(super) fn select_without_lp(
    context: &mut ThreadContext,
    input: &RootInput,
) -> Option<Formulation> {
    let problem = &input.presolved.problem;
    if let Some(formulation) = super::knapsack::select_engine(context, input) {
        return Some(formulation);
    }
    (is_knapsack(problem) && is_suitable(problem))
        .then(|| start_dense_search(context, problem, input, None))
}

/// Returns the dense engine if the root with its cuts is small enough for it.
pub(super) fn select_after_lp(
    context: &mut ThreadContext,
    input: &RootInput,
    root: &Arc<RootModel>,
) -> Option<Formulation> {
    let problem = root.relaxation.lp.get_problem();
    is_suitable(problem).then(|| start_dense_search(context, problem, input, Some(root)))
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

pub(super) fn start_dense_search(
    context: &mut ThreadContext,
    problem: &Problem,
    input: &RootInput,
    root: Option<&Arc<RootModel>>,
) -> Formulation {
    let node_work = 0.4 + 0.0003 * (problem.row_count() * problem.column_count()) as f64;
    let heuristic = Arc::new(CoreHeuristic {
        search: CoreSearch::new(problem),
        columns: input.columns.clone(),
        node_work,
        node_count: 0.into(),
        improvement_node_count: 0.into(),
    });
    if context.shared.settings.sub_mip_depth == 0 {
        // Jobs precede tasks, so the tree starts with a good incumbent.
        context.shared.update_state(|state| {
            state.heuristics.register_heuristic(heuristic.clone());
            for _ in 0..context.shared.thread_count {
                let heuristic = heuristic.clone();
                state.jobs.push_back(Box::new(move |context| heuristic.run_until_stalled(context)));
            }
        });
    }
    let problem = problem.clone();
    let fallback = Fallback::new(input, root);
    create_special_formulation(fallback, node_work, move || DenseEngine::new(&problem))
}

struct CoreHeuristic {
    search: CoreSearch,
    columns: Arc<Restriction>,
    node_work: f64,
    node_count: AtomicU64,
    /// The value of `node_count` after the last step that lowered the threshold.
    improvement_node_count: AtomicU64,
}

impl CoreHeuristic {
    fn run_step(&self, context: &mut ThreadContext) -> CoreStep {
        context.columns = Some(self.columns.clone());
        let threshold = context.get_threshold();
        let step = self.search.run_step(context);
        if let CoreStep::Searched { node_count } = step {
            context.add_work(node_count as f64 * self.node_work);
            let total = self.node_count.fetch_add(node_count, Relaxed) + node_count;
            if context.get_threshold() < threshold {
                self.improvement_node_count.store(total, Relaxed);
            }
        }
        step
    }

    fn run_until_stalled(&self, context: &mut ThreadContext) {
        let is_stalled = || {
            let limit = CORE_STALL_NODE_COUNT
                + CORE_STALL_FACTOR * self.improvement_node_count.load(Relaxed);
            self.node_count.load(Relaxed) > limit.min(CORE_NODE_LIMIT)
        };
        while !context.should_stop() && !is_stalled() {
            match self.run_step(context) {
                CoreStep::Searched { .. } => {}
                // A running step returns its open nodes within 40 nodes.
                CoreStep::Blocked => std::thread::yield_now(),
                CoreStep::Finished => return,
            }
        }
    }
}

impl Heuristic for CoreHeuristic {
    fn get_name(&self) -> &'static str {
        "core search"
    }

    fn is_applicable(&self, has_solution: bool) -> bool {
        !self.search.is_finished(has_solution)
    }

    fn run_attempt(&self, context: &mut ThreadContext, _call_index: u64) {
        self.run_step(context);
    }
}
