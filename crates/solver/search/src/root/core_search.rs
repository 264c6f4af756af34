//! Schedules the core search, the primal heuristic of the dense engine.
//!
//! On a multidimensional knapsack all its passes cost a few percent of the proof, and a late optimum
//! doubles the proof. So they get a large share there, and each process of a cluster repeats them
//! in its own part of the tree (`journal/decisions/dense-core-search.md`).

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use shunter_dense::{CoreSearch, CoreStep, estimate_node_microseconds};
use shunter_engine::SearchContext;
use shunter_model::Problem;
use shunter_settings::{Switch, define_switch};
use shunter_tree::Frontier;

use super::{RootInput, dense::get_engine_memory_bytes};
use crate::{
    pool::{Heuristic, Shared, ThreadContext},
    restriction::Restriction,
};

define_switch!(CORE_SEARCH, "heuristic.core_search", true, "Sub-MIPs of the cheapest columns");

/// Before the tree search, all threads run the core search until it has spent this much work, and
/// [`CORE_STALL_FACTOR`] times the work up to its last improvement, or [`CORE_WORK_LIMIT`].
const CORE_STALL_WORK: u64 = 25_000;
const CORE_STALL_FACTOR: u64 = 3;
const CORE_WORK_LIMIT: u64 = 800_000;
/// A step replays its path and solves its first node from the slack basis, however few nodes follow.
const MIN_STEP_WORK: f64 = 20.0;

/// The factor on the usual share of heuristics, for a knapsack with unfinished passes.
const KNAPSACK_SHARE_FACTOR: f64 = 12.0;
/// The search work before that factor applies, and before the first restart. A shorter proof has
/// its optimum from the first passes.
const LONG_SEARCH_WORK: f64 = 200_000.0;
/// The search work grows by this factor between two restarts.
const RESTART_GROWTH: f64 = 3.0;
/// The best queued nodes in which the passes restart.
const REGION_LIMIT: usize = 2000;

pub(super) fn register_core_search(shared: &Shared, problem: &Problem, input: &RootInput) {
    if !shared.settings.uses_auxiliary_searches {
        return;
    }
    let heuristic = Arc::new(CoreHeuristic {
        search: CoreSearch::new(problem).with_memory_limit(get_engine_memory_bytes(shared)),
        columns: input.columns.clone(),
        node_work: estimate_node_microseconds(problem),
        is_knapsack: input.presolved.cardinality_column.is_some(),
        work: 0.into(),
        improvement_work: 0.into(),
        progress: Mutex::default(),
        is_enabled: false.into(),
    });
    // Jobs precede tasks, so the tree starts with a good incumbent.
    shared.update_state(|state| {
        state.heuristics.register_heuristic(heuristic.clone());
        let jobs = (0..shared.thread_count).map(|_| {
            let heuristic = heuristic.clone();
            Box::new(move |context: &mut ThreadContext| heuristic.run_until_stalled(context)) as _
        });
        // The first passes are the same in all processes, and thousands of them may share a machine.
        if shared.job.is_some() && state.frontier.iter_held_leaves().len() == 0 {
            state.heuristics.root_leaf_jobs = jobs.collect();
        } else {
            state.jobs.extend(jobs);
        }
    });
}

/// What the heuristic has seen of the tree search of a knapsack.
#[derive(Default)]
struct Progress {
    search_work: f64,
    /// The search work and the frontier's transfer count at the last restart.
    restart_work: f64,
    restart_transfer_count: u64,
    has_unfinished_passes: bool,
    /// Whether the passes have finished, and no later restart has found them unfinished.
    is_proof_predicted: bool,
}

struct CoreHeuristic {
    search: CoreSearch,
    columns: Arc<Restriction>,
    node_work: f64,
    is_knapsack: bool,
    progress: Mutex<Progress>,
    /// Whether this process holds the root, or has searched for [`LONG_SEARCH_WORK`]. Its first passes would
    /// only repeat those of the root's holder.
    is_enabled: AtomicBool,
    work: AtomicU64,
    /// The value of `work` after the last step that lowered the threshold.
    improvement_work: AtomicU64,
}

impl CoreHeuristic {
    fn run_step(&self, context: &mut ThreadContext) -> CoreStep {
        context.columns = Some(self.columns.clone());
        let (threshold, start_work) = (context.get_threshold(), context.get_work());
        let step = self.search.run_step(context);
        if let CoreStep::Searched { node_count } = step {
            context.add_work((node_count as f64 * self.node_work).max(MIN_STEP_WORK));
            let work = context.get_work() - start_work;
            let total = self.work.fetch_add(work as u64, Relaxed) + work as u64;
            if context.get_threshold() < threshold {
                self.improvement_work.store(total, Relaxed);
            }
        }
        step
    }

    fn run_until_stalled(&self, context: &mut ThreadContext) {
        self.is_enabled.store(true, Relaxed);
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

    fn get_switch(&self) -> Option<&'static Switch> {
        Some(&CORE_SEARCH)
    }

    fn is_applicable(&self, has_solution: bool) -> bool {
        self.is_enabled.load(Relaxed) && !self.search.is_finished(has_solution)
    }

    fn get_share_factor(&self) -> f64 {
        if self.progress.lock().has_unfinished_passes { KNAPSACK_SHARE_FACTOR } else { 1.0 }
    }

    fn observe_frontier(&self, frontier: &Frontier, search_work: f64) {
        let mut progress = self.progress.lock();
        progress.search_work += search_work;
        self.is_enabled.fetch_or(progress.search_work >= LONG_SEARCH_WORK, Relaxed);
        if !self.is_knapsack
            || progress.search_work < LONG_SEARCH_WORK
            || !self.search.is_fixing_effective()
        {
            return;
        }
        let is_finished = self.search.is_finished(true);
        progress.has_unfinished_passes = !is_finished;
        progress.is_proof_predicted |= is_finished;
        if frontier.get_transfer_count() == progress.restart_transfer_count
            || progress.search_work < RESTART_GROWTH * progress.restart_work
        {
            return;
        }
        let regions: Vec<_> = (frontier.list_best_regions(REGION_LIMIT).into_iter())
            .filter(|(_, path)| !path.iter().any(|decision| decision.branch.is_on_sum()))
            .filter_map(|(bound, path)| Some((bound, self.columns.restrict_path(&path).ok()?)))
            .collect();
        if !regions.is_empty() {
            self.search.restart_in_regions(regions);
            progress.restart_work = progress.search_work;
            progress.restart_transfer_count = frontier.get_transfer_count();
            progress.is_proof_predicted = is_finished;
        }
    }

    fn predicts_proof(&self) -> bool {
        self.progress.lock().is_proof_predicted
    }

    fn run_attempt(&self, context: &mut ThreadContext, _call_index: u64) {
        self.run_step(context);
    }
}

#[cfg(test)]
mod tests {
    use shunter_generate::Generator;
    use shunter_task::Job;
    use shunter_tree::{Branch, Decision, Leaf, LeafId, Side};

    use super::*;
    use crate::{
        root::{
            process_root,
            testing::{create_pool, run_job},
        },
        solve::add_root_leaf,
    };

    #[test]
    fn only_the_process_with_the_root_leaf_runs_the_first_passes() {
        let generator = Generator::parse_arguments("knapsack --items 100 --rows 5 --seed 1");
        let problem = generator.unwrap().generate_model().unwrap().problem;
        for is_root in [false, true] {
            let job = Arc::new(Job::new(1, true, |_| {}));
            let shared = create_pool(&problem, 0, |_| Default::default(), Some(job));
            run_job(&shared, process_root);
            shared.update_state(|state| {
                assert_eq!(state.incumbent_objective, None);
                assert!(!state.heuristics.has_applicable_heuristic(true));
                let path =
                    vec![Decision { branch: Branch { column: 0, value: 0 }, side: Side::Down }];
                let leaf = Leaf { id: LeafId::derive_root(&[]), path, bound: f64::NEG_INFINITY };
                match is_root {
                    true => add_root_leaf(&mut state.frontier),
                    false => state.frontier.add_leaf(leaf, None),
                }
                let jobs = state.heuristics.take_root_leaf_jobs(&state.frontier);
                assert_eq!(jobs.len(), usize::from(is_root));
            });
        }
    }
}
