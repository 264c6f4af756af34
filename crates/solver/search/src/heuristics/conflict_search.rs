//! Conflict-driven search: decide, propagate, learn and backjump, as a SAT solver does.
//!
//! It suits models whose LP says little. The LP is solved only for the continuous part of a complete
//! assignment. A conflict at the global bounds proves that the incumbent is optimal.
//!
//! It is for what `shunter-sat` leaves: continuous or unbounded columns, one thread, and the time before the task sources.

use std::{
    collections::BinaryHeap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use rand::Rng;
use shunter_engine::SearchContext;
use shunter_relax::{CertifiedBound, LpStatus};
use shunter_settings::{Switch, define_switch};

use crate::{
    atomic_float::AtomicFloat,
    domain::{BoundChange, Infeasible},
    learning::{ConflictLimits, Learner},
    pool::{Heuristic, ThreadContext},
    relaxation::Relaxation,
    root::{RootModel, report_conflict_of_unsolved_root},
    sources::{are_sources_due, is_unraced},
};

define_switch!(
    CONFLICT_SEARCH,
    "heuristic.conflict_search",
    true,
    "Propagation with conflict learning"
);

const LIMITS: ConflictLimits =
    ConflictLimits { max_length: usize::MAX, max_exported_length: 6, max_count: 6000 };
/// The unit of the Luby sequence of restarts, in conflicts.
const RESTART_CONFLICT_COUNT: u64 = 50;
/// Each conflict weighs this much more than the one before.
const WEIGHT_GROWTH: f64 = 1.05;
const MAX_WEIGHT: f64 = 1e100;

/// The search gets its full share up to the first mean level count of its conflicts, and only a
/// trial share from the second.
const LEVEL_COUNT_RANGE: (f64, f64) = (18.0, 36.0);
/// Its share also falls with the estimated microseconds per conflict beyond this.
const MAX_CONFLICT_WORK: f64 = 2000.0;
/// The factor on the share of all heuristics, and the weight among them, at the full share.
const MAX_SHARE_FACTOR: f64 = 9.0;
const MAX_SCHEDULE_WEIGHT: f64 = 50.0;
/// A search that keeps this fraction of the full share also keeps one thread.
const INITIAL_SUITABILITY: f64 = 0.5;
const MIN_SUITABILITY_WITHOUT_SOLUTION: f64 = 0.2;
const MIN_SUITABILITY_WITHOUT_TREE: f64 = 0.02;
/// More searches would mostly repeat each other's conflicts.
const MAX_RUNNING_COUNT: usize = 2;

pub(super) struct ConflictSearch {
    root: Arc<RootModel>,
    /// The searches that no thread is running.
    paused: Mutex<Vec<Search>>,
    running_count: AtomicUsize,
    /// The deserved fraction of the full share.
    suitability: AtomicFloat,
    is_replaced: AtomicBool,
}

impl ConflictSearch {
    pub fn new(root: Arc<RootModel>) -> Self {
        Self {
            root,
            paused: Mutex::default(),
            running_count: 0.into(),
            suitability: AtomicFloat::new(INITIAL_SUITABILITY),
            is_replaced: false.into(),
        }
    }

    /// An attempt that was running at the replacement still stores its estimate afterwards.
    fn get_suitability(&self) -> f64 {
        if self.is_replaced.load(Relaxed) { 0.0 } else { self.suitability.load() }
    }
}

impl Heuristic for ConflictSearch {
    fn get_name(&self) -> &'static str {
        "conflict search"
    }

    fn get_switch(&self) -> Option<&'static Switch> {
        Some(&CONFLICT_SEARCH)
    }

    fn is_applicable(&self, has_solution: bool) -> bool {
        // Without a tree it would be the only heuristic, and get all threads of that kind.
        let is_retired = has_solution
            && self.get_suitability() < MIN_SUITABILITY_WITHOUT_TREE
            && is_unraced(&self.root.relaxation.problem);
        !is_retired
            && !self.is_replaced.load(Relaxed)
            && self.running_count.load(Relaxed) < MAX_RUNNING_COUNT
    }

    fn get_weight(&self, has_solution: bool) -> f64 {
        let min_suitability = if has_solution { 0.0 } else { MIN_SUITABILITY_WITHOUT_SOLUTION };
        0.5 + MAX_SCHEDULE_WEIGHT * self.get_suitability().max(min_suitability)
    }

    fn get_share_factor(&self) -> f64 {
        1.0 + (MAX_SHARE_FACTOR - 1.0) * self.get_suitability()
    }

    /// Where nodes and dives are slow, the credit is negative for long periods.
    fn needs_thread(&self) -> bool {
        self.running_count.load(Relaxed) == 0 && self.get_suitability() >= INITIAL_SUITABILITY
    }

    fn run_attempt(&self, context: &mut ThreadContext, call_index: u64) {
        let shared = context.shared;
        let has_sources = are_sources_due(shared, &shared.lock_state());
        if shared.thread_count > 1
            && has_sources
            && shared
                .prepared
                .get_presolved()
                .is_some_and(|presolved| shunter_sat::is_search_complete(presolved))
        {
            self.is_replaced.store(true, Relaxed);
            return self.paused.lock().clear();
        }
        context.columns = Some(self.root.columns.clone());
        self.running_count.fetch_add(1, Relaxed);
        let paused = self.paused.lock().pop();
        let mut search = paused.unwrap_or_else(|| Search::new(context, &self.root));
        let work_limit = (500.0 * (1 + call_index) as f64).min(50_000.0)
            + 100.0 * self.root.relaxation.get_iteration_work();
        if search.run_restarts(context, work_limit).is_err() {
            report_conflict_of_unsolved_root(context);
            context.shared.raise_root_bound(CertifiedBound::INFEASIBLE);
        }
        let work = search.relaxation.take_work();
        search.work += work;
        context.add_work(work);
        // The special engines evaluate a node in less time than a conflict takes.
        let formulation = context.shared.lock_state().formulation.clone();
        let is_general = formulation.is_none_or(|formulation| formulation.root.is_some());
        self.suitability.store(if is_general { search.estimate_suitability() } else { 0.0 });
        self.paused.lock().push(search);
        self.running_count.fetch_sub(1, Relaxed);
    }
}

/// The unfixed integer columns by descending activity. Outdated heap entries are skipped.
struct ColumnQueue {
    heap: BinaryHeap<(u64, u32)>,
    activities: Vec<f64>,
    /// By column: whether `heap` has an entry with the current activity.
    is_queued: Vec<bool>,
    weight: f64,
}

impl ColumnQueue {
    #[inline]
    fn insert_column(&mut self, column: usize) {
        if !std::mem::replace(&mut self.is_queued[column], true) {
            self.heap.push((self.activities[column].to_bits(), column as u32));
        }
    }

    fn find_best_column(&mut self, is_fixed: impl Fn(usize) -> bool) -> Option<usize> {
        loop {
            let (key, column) = self.heap.peek().map(|&(key, column)| (key, column as usize))?;
            if key == self.activities[column].to_bits() {
                if !is_fixed(column) {
                    return Some(column);
                }
                self.is_queued[column] = false;
            }
            self.heap.pop();
        }
    }

    fn decay_activities(&mut self) {
        self.weight *= WEIGHT_GROWTH;
        if self.weight > MAX_WEIGHT || self.heap.len() > 4 * self.activities.len() {
            self.activities.iter_mut().for_each(|activity| *activity /= self.weight);
            self.weight = 1.0;
            let queued = (0..self.activities.len()).filter(|&column| self.is_queued[column]);
            self.heap =
                queued.map(|column| (self.activities[column].to_bits(), column as u32)).collect();
        }
    }
}

struct Search {
    learner: Learner,
    relaxation: Relaxation,
    queue: ColumnQueue,
    /// The value that a decision gives each column: its last one (phase saving).
    phases: Vec<f64>,
    /// If present, it replaces `phases` until the next restart.
    incumbent: Option<Vec<f64>>,
    /// Whether decisions put the columns with a cost at their cheaper bound instead.
    is_optimistic: bool,
    /// The trail position of each decision.
    decisions: Vec<usize>,
    /// The state of Knuth's generator of the Luby sequence.
    luby: (u64, u64),
    conflict_count: u64,
    mean_level_count: f64,
    work: f64,
}

impl Search {
    fn new(context: &mut ThreadContext, root: &Arc<RootModel>) -> Self {
        let (learner, mut relaxation) = Learner::new(context.shared, root, LIMITS);
        relaxation.domain.accepts_small_steps = true;
        let (problem, values) = (&relaxation.problem, relaxation.lp.get_column_values());
        let get_activity =
            |value: &f64| value.abs().min(1.0) + 0.1 * context.random.random::<f64>();
        let mut queue = ColumnQueue {
            heap: BinaryHeap::new(),
            activities: values.iter().map(get_activity).collect(),
            is_queued: vec![false; values.len()],
            weight: 1.0,
        };
        (0..values.len())
            .filter(|&column| problem.is_integer[column])
            .for_each(|column| queue.insert_column(column));
        let phases = values.iter().map(|value| value.round()).collect();
        Self {
            learner,
            relaxation,
            queue,
            phases,
            incumbent: None,
            is_optimistic: false,
            decisions: Vec::new(),
            luby: (1, 1),
            conflict_count: 0,
            mean_level_count: 0.0,
            work: 0.0,
        }
    }

    fn estimate_suitability(&self) -> f64 {
        let (low, high) = LEVEL_COUNT_RANGE;
        let speed = MAX_CONFLICT_WORK * self.conflict_count as f64 / (self.work + 1.0);
        ((high - self.mean_level_count) / (high - low)).clamp(0.0, 1.0) * speed.min(1.0)
    }

    /// An error means that no point of interest is left.
    fn run_restarts(
        &mut self,
        context: &mut ThreadContext,
        work_limit: f64,
    ) -> Result<(), Infeasible> {
        let is_guided = context.random.random_bool(0.5);
        self.is_optimistic = context.random.random_bool(0.3);
        let mut threshold = f64::INFINITY;
        while self.relaxation.get_work() < work_limit && !context.should_stop() {
            self.backjump(0);
            if context.get_threshold() < threshold {
                threshold = context.get_threshold();
                self.incumbent = is_guided.then(|| context.get_incumbent_values()).flatten();
            }
            self.learner.synchronize_root(&mut self.relaxation, context)?;
            let (index, length) = self.luby;
            self.luby = if index & index.wrapping_neg() == length {
                (index + 1, 1)
            } else {
                (index, 2 * length)
            };
            self.run_until_restart(context, length * RESTART_CONFLICT_COUNT, 3.0 * work_limit);
        }
        Ok(())
    }

    fn run_until_restart(
        &mut self,
        context: &mut ThreadContext,
        conflict_limit: u64,
        work_limit: f64,
    ) {
        let last_conflict_count = self.conflict_count + conflict_limit;
        while self.conflict_count < last_conflict_count && self.relaxation.get_work() < work_limit {
            self.relaxation.add_work(0.2);
            if self.relaxation.domain.propagate().is_ok() {
                if self.make_decision() {
                    continue;
                }
                self.evaluate_assignment(context);
            }
            if !self.resolve_conflict() || context.should_stop() {
                return;
            }
        }
    }

    /// Returns false if every integer column is fixed.
    fn make_decision(&mut self) -> bool {
        let domain = &mut self.relaxation.domain;
        let Some(column) = self.queue.find_best_column(|column| domain.is_fixed(column)) else {
            return false;
        };
        let (lower, upper) = (domain.get_lower()[column], domain.get_upper()[column]);
        let cost = self.relaxation.problem.objective[column];
        let target = Some(if cost > 0.0 { lower } else { upper })
            .filter(|bound| self.is_optimistic && cost != 0.0 && bound.is_finite())
            .unwrap_or_else(|| {
                self.incumbent.as_ref().unwrap_or(&self.phases)[column].round().max(lower)
            });
        let change = if target < upper {
            BoundChange::upper(column, target)
        } else {
            BoundChange::lower(column, upper)
        };
        self.decisions.push(domain.get_trail_length());
        domain.tighten_bound(change).is_ok()
    }

    /// Submits the assignment, or learns why its continuous part has no solution of interest.
    fn evaluate_assignment(&mut self, context: &mut ThreadContext) {
        let relaxation = &mut self.relaxation;
        relaxation.add_work(10.0 * relaxation.get_iteration_work());
        if !relaxation.has_continuous_column {
            context.submit_solution(relaxation.domain.get_lower());
            return;
        }
        match relaxation.solve_lp(context) {
            LpStatus::Optimal => _ = context.submit_solution(relaxation.lp.get_column_values()),
            status => relaxation.learn_conflict_from_lp(status, context.get_threshold()),
        }
    }

    /// Backjumps to where the learned conflict propagates. Returns false if there is no such level.
    fn resolve_conflict(&mut self) -> bool {
        let learned = self.learner.collect_conflicts(&mut self.relaxation.domain);
        let Some(conflict) = learned.conflicts.last() else { return false };
        self.conflict_count += 1;
        let weight = 1.0 / self.conflict_count.min(1000) as f64;
        self.mean_level_count += weight * (f64::from(conflict.level_count) - self.mean_level_count);
        for column in learned.involved_bounds.iter().map(|bound| bound.column as usize) {
            if self.relaxation.problem.is_integer[column] {
                self.queue.activities[column] += self.queue.weight;
                self.queue.is_queued[column] = false;
                if !self.relaxation.domain.is_fixed(column) {
                    self.queue.insert_column(column);
                }
            }
        }
        self.queue.decay_activities();
        let level = self.decisions.partition_point(|&position| position < learned.backjump_length);
        level > 0 && self.backjump(level)
    }

    /// Keeps the first `level` decisions. Returns whether there were more.
    fn backjump(&mut self, level: usize) -> bool {
        let Some(&trail_length) = self.decisions.get(level) else { return false };
        let Relaxation { domain, problem, .. } = &mut self.relaxation;
        for change in domain.iter_changes(trail_length..domain.get_trail_length()) {
            let column = change.column as usize;
            if problem.is_integer[column] && domain.is_fixed(column) {
                self.phases[column] = domain.get_lower()[column];
                self.queue.insert_column(column);
            }
        }
        domain.backtrack(trail_length);
        self.decisions.truncate(level);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::root::testing::{create_witnessed_pool, run_job, solve_first_root};

    #[test]
    fn replaced_search_asks_for_no_thread_after_a_late_estimate() {
        let search =
            ConflictSearch::new(run_job(&create_witnessed_pool(1).0, solve_first_root).unwrap());
        assert!(search.needs_thread());
        search.is_replaced.store(true, Relaxed);
        search.suitability.store(1.0);
        assert!(!search.needs_thread());
        assert_eq!(search.get_share_factor(), 1.0);
    }
}
