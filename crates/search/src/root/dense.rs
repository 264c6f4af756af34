//! Decides which problems go to the dense engine.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use shunter_dense::{
    CoreSearch, CoreStep, DenseEngine, estimate_node_microseconds, is_applicable, is_suitable,
    is_suitable_without_cuts,
};
use shunter_engine::SearchContext;
use shunter_model::Problem;
use shunter_tree::Statistics;

use super::{
    model::{RootInput, RootModel},
    special::{Fallback, create_special_formulation},
};
use crate::{
    formulation::Formulation,
    heuristics,
    pool::{Heuristic, ThreadContext},
    restriction::Restriction,
};

/// Before the tree search, all threads run the core search until it has spent this much work, and
/// [`CORE_STALL_FACTOR`] times the work up to its last improvement, or [`CORE_WORK_LIMIT`].
const CORE_STALL_WORK: u64 = 25_000;
const CORE_STALL_FACTOR: u64 = 3;
const CORE_WORK_LIMIT: u64 = 800_000;

/// The work of [`attempt_proof`] in a sub-MIP, ahead of the root LP, and beside it.
const SUB_MIP_PROOF_WORK: f64 = 3_000.0;
const SEQUENTIAL_PROOF_WORK: f64 = 20_000.0;
const CONCURRENT_PROOF_WORK: f64 = 300_000.0;

/// Returns an engine for a problem that gains nothing from the sparse LP and its cuts.
pub(super) fn select_without_lp(
    context: &mut ThreadContext,
    input: &RootInput,
) -> Option<Formulation> {
    let problem = &input.presolved.problem;
    if let Some(formulation) = super::knapsack::select_engine(context, input) {
        return Some(formulation);
    } else if is_suitable_without_cuts(problem) {
        // The sparse root decides whether a problem without a finite bound is unbounded.
        attempt_proof(context, problem, 0.0)?;
        heuristics::register_lp_free_heuristics(context.shared, problem, &input.columns);
        return Some(start_dense_search(context, problem, input, None));
    } else if !is_applicable(problem) {
        return None;
    }
    if context.shared.thread_count > 2 {
        let (problem, columns) = (problem.clone(), input.columns.clone());
        let job = move |context: &mut ThreadContext| {
            context.columns = Some(columns);
            attempt_proof(context, &problem, CONCURRENT_PROOF_WORK);
        };
        context.shared.update_state(|state| state.jobs.push_back(Box::new(job)));
        return None;
    }
    let is_sub_mip = context.shared.settings.sub_mip_depth > 0;
    let work_limit = if is_sub_mip { SUB_MIP_PROOF_WORK } else { SEQUENTIAL_PROOF_WORK };
    (attempt_proof(context, problem, work_limit)? == f64::INFINITY)
        .then(|| create_dense_formulation(problem, input, None))
}

/// Searches all of `problem` for at most `work_limit`, and closes the root if that suffices. Many
/// small sparse problems are finished this way long before their cut loop would be.
/// Returns the bound, unless the engine failed.
fn attempt_proof(context: &mut ThreadContext, problem: &Problem, work_limit: f64) -> Option<f64> {
    let node_work = estimate_node_microseconds(problem);
    let mut engine = DenseEngine::new(problem);
    let bound = engine.search_with_limit(context, (work_limit / node_work) as u64);
    let node_count = engine.get_counters().node_count;
    context.add_work(node_count as f64 * node_work);
    if bound == Some(f64::INFINITY) {
        context.record_statistics(Statistics { node_count, ..Statistics::default() });
    }
    bound.inspect(|&bound| context.shared.raise_root_bound(bound))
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

fn create_dense_formulation(
    problem: &Problem,
    input: &RootInput,
    root: Option<&Arc<RootModel>>,
) -> Formulation {
    let (problem, node_work) = (problem.clone(), estimate_node_microseconds(problem));
    create_special_formulation(Fallback::new(input, root), node_work, move || {
        DenseEngine::new(&problem)
    })
}

/// Schedules the core search, and returns the engine.
pub(super) fn start_dense_search(
    context: &mut ThreadContext,
    problem: &Problem,
    input: &RootInput,
    root: Option<&Arc<RootModel>>,
) -> Formulation {
    super::dense_guard::register_attempts(context.shared, input);
    let heuristic = Arc::new(CoreHeuristic {
        search: CoreSearch::new(problem),
        columns: input.columns.clone(),
        node_work: estimate_node_microseconds(problem),
        work: 0.into(),
        improvement_work: 0.into(),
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
    create_dense_formulation(problem, input, root)
}

struct CoreHeuristic {
    search: CoreSearch,
    columns: Arc<Restriction>,
    node_work: f64,
    work: AtomicU64,
    /// The value of `work` after the last step that lowered the threshold.
    improvement_work: AtomicU64,
}

impl CoreHeuristic {
    fn run_step(&self, context: &mut ThreadContext) -> CoreStep {
        context.columns = Some(self.columns.clone());
        let threshold = context.get_threshold();
        let step = self.search.run_step(context);
        if let CoreStep::Searched { node_count } = step {
            let work = node_count as f64 * self.node_work;
            context.add_work(work);
            let total = self.work.fetch_add(work as u64, Relaxed) + work as u64;
            if context.get_threshold() < threshold {
                self.improvement_work.store(total, Relaxed);
            }
        }
        step
    }

    fn run_until_stalled(&self, context: &mut ThreadContext) {
        let is_stalled = || {
            let limit = CORE_STALL_WORK + CORE_STALL_FACTOR * self.improvement_work.load(Relaxed);
            self.work.load(Relaxed) > limit.min(CORE_WORK_LIMIT)
        };
        while !context.should_stop() && !is_stalled() {
            match self.run_step(context) {
                CoreStep::Searched { .. } => {}
                // A running step returns its open nodes within a millisecond.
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
