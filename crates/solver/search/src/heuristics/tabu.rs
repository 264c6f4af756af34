//! Schedules the tabu search, which needs no LP and also improves a solution.

use std::sync::{
    Arc,
    atomic::{AtomicI32, Ordering::Relaxed},
};

use parking_lot::Mutex;
use rand::Rng;
use shunter_engine::SearchContext;
use shunter_heuristics::TabuSearch;
use shunter_model::Problem;
use shunter_settings::{Switch, define_switch};

use crate::{
    pool::{Heuristic, ThreadContext},
    restriction::Restriction,
};

define_switch!(TABU, "heuristic.tabu", true, "Tabu search on the whole problem");

/// The estimated microseconds of one visit of a matrix entry, which usually misses the cache.
const VISIT_WORK: f64 = 0.02;
/// The visits of matrix entries in one attempt grow by the first value up to the second.
const VISIT_COUNTS: (u64, u64) = (200_000, 10_000_000);
/// A search returns to the incumbent only after this many attempts without a solution of its own.
const MIN_FAILURE_COUNT: u32 = 4;
/// The heuristic ends after this many attempts without an improvement.
const MAX_FAILURE_COUNT: i32 = 16;
/// In a smaller problem, the heuristics with an LP improve a solution faster.
const MIN_IMPROVED_NONZERO_COUNT: usize = 300_000;

pub(super) struct TabuHeuristic {
    problem: Problem,
    columns: Arc<Restriction>,
    /// The searches that no thread is running.
    paused: Mutex<Vec<PausedSearch>>,
    /// The attempts that may still fail to improve a solution.
    remaining_attempt_count: AtomicI32,
}

struct PausedSearch {
    search: TabuSearch,
    /// The threshold after its latest start or solution.
    threshold: f64,
    failure_count: u32,
}

impl TabuHeuristic {
    pub fn new(problem: &Problem, columns: &Arc<Restriction>) -> Self {
        let is_large = problem.nonzero_count() >= MIN_IMPROVED_NONZERO_COUNT;
        Self {
            problem: problem.clone(),
            columns: columns.clone(),
            paused: Mutex::default(),
            remaining_attempt_count: AtomicI32::new(if is_large { MAX_FAILURE_COUNT } else { 0 }),
        }
    }
}

impl Heuristic for TabuHeuristic {
    fn get_name(&self) -> &'static str {
        "tabu search"
    }

    fn get_switch(&self) -> Option<&'static Switch> {
        Some(&TABU)
    }

    fn is_applicable(&self, has_solution: bool) -> bool {
        !has_solution || self.remaining_attempt_count.load(Relaxed) > 0
    }

    fn run_attempt(&self, context: &mut ThreadContext, call_index: u64) {
        context.columns = Some(self.columns.clone());
        let paused = self.paused.lock().pop();
        let mut state = paused.unwrap_or_else(|| PausedSearch {
            search: TabuSearch::new(&self.problem, context.random.random()),
            threshold: f64::MAX,
            failure_count: MIN_FAILURE_COUNT,
        });
        if state.failure_count >= MIN_FAILURE_COUNT
            && (context.get_threshold() < state.threshold || state.failure_count.is_power_of_two())
            && let Some(incumbent) = context.get_incumbent_values()
        {
            state.search.set_start(&incumbent);
            if context.get_threshold() < state.threshold {
                (state.threshold, state.failure_count) = (context.get_threshold(), 0);
            }
        }
        let visit_limit = (VISIT_COUNTS.0 * (call_index + 1)).min(VISIT_COUNTS.1)
            + 4 * self.problem.nonzero_count() as u64;
        state.failure_count += 1;
        if state.search.run_search(context, visit_limit) {
            (state.threshold, state.failure_count) = (context.get_threshold(), 0);
        }
        context.add_work(VISIT_WORK * visit_limit as f64);
        self.paused.lock().push(state);
        if context.has_improved() && self.is_applicable(true) {
            self.remaining_attempt_count.store(MAX_FAILURE_COUNT, Relaxed);
        } else if context.get_threshold() < f64::MAX
            && self.remaining_attempt_count.fetch_sub(1, Relaxed) <= 1
        {
            self.paused.lock().clear();
        }
    }
}
