//! Keeps the bound rising in bounded memory while the search is depth-first.
//!
//! A pass searches one queued node depth-first under an artificial cutoff, in a private frontier.
//! It adds no node: its only result is that cutoff as the node's new bound. A sweep raises every
//! node to one target, and the targets are spaced so that each sweep costs about twice the last.
//! The repeated work is then a constant factor.

use std::sync::Arc;

use shunter_engine::Request;
use shunter_tree::{Cutoff, CutoffRule, Frontier, Leaf, LeafId, Selection, Task};

use super::{ThreadContext, thread::explore_slice};
use crate::formulation::{Formulation, TaskEngine};

/// The pass work per unit of search work while the frontier is full. The rest finds solutions and
/// finishes the tree.
const FULL_FRONTIER_SHARE: f64 = 0.4;
/// The same for an engine that searches whole time slices depth-first, which neglects the bound
/// even with room in the frontier. Passes never shorten a proof, so they start late.
const DEPTH_FIRST_SHARE: f64 = 0.1;
const DEPTH_FIRST_DELAY_WORK: f64 = 5e6;
/// The factor on both shares while the tree is expected to finish, which makes its bound irrelevant.
const PREDICTED_PROOF_FACTOR: f64 = 0.1;
/// The first step as a fraction of the distance to the cutoff, or else of the bound.
const INITIAL_STEP_FRACTION: f64 = 0.005;
const MIN_PASS_WORK_LIMIT: f64 = 1e6;

#[derive(Default)]
pub(crate) struct PassSchedule {
    target: Option<f64>,
    step: f64,
    work_per_thread: f64,
    sweep_work: f64,
    previous_sweep_work: f64,
    /// The work that passes may still spend.
    credit: f64,
    running_count: usize,
}

impl PassSchedule {
    pub fn record_search_work(
        &mut self,
        work: f64,
        thread_count: usize,
        is_full: bool,
        is_best_first: bool,
        is_proof_predicted: bool,
    ) {
        self.work_per_thread += work / thread_count as f64;
        let work = if is_proof_predicted { PREDICTED_PROOF_FACTOR * work } else { work };
        if is_full {
            self.credit += FULL_FRONTIER_SHARE * work;
        } else if !is_best_first && self.work_per_thread > DEPTH_FIRST_DELAY_WORK {
            self.credit += DEPTH_FIRST_SHARE * work;
        }
    }

    /// Returns the cutoff for a pass over the best queued node, if one is due.
    pub fn start_pass(
        &mut self,
        frontier: &Frontier,
        rule: &CutoffRule,
        thread_count: usize,
    ) -> Option<Cutoff> {
        let (bound, real_cutoff) = (frontier.get_queued_bound(), frontier.get_cutoff());
        if self.credit <= 0.0 || 2 * self.running_count >= thread_count || !bound.is_finite() {
            return None;
        }
        if self.target.is_none_or(|target| bound >= target) {
            self.start_sweep(bound, real_cutoff, rule);
        }
        let target = self.target.filter(|&target| bound < target && target < real_cutoff.value)?;
        self.running_count += 1;
        Some(rule.convert_to_cutoff(target))
    }

    fn start_sweep(&mut self, bound: f64, cutoff: Cutoff, rule: &CutoffRule) {
        let scale = if cutoff.value.is_finite() { cutoff.value - bound } else { 1.0 + bound.abs() };
        let growth = self.sweep_work / self.previous_sweep_work;
        self.step = match self.target {
            None => INITIAL_STEP_FRACTION * scale,
            // The logarithm of the work is about linear in the target.
            Some(_) if self.previous_sweep_work > 0.0 => self.step / growth.log2().clamp(0.5, 2.0),
            Some(_) => self.step,
        };
        self.previous_sweep_work = std::mem::take(&mut self.sweep_work);
        let target = rule.round_bound(bound + self.step);
        self.target = Some(target);
    }

    /// A pass commits no node and finds few solutions, so it may take only as long as the search of a thread
    /// has so far. A later pass over the same node gets longer.
    pub fn get_work_limit(&self) -> f64 {
        self.work_per_thread.max(MIN_PASS_WORK_LIMIT)
    }

    pub fn finish_pass(&mut self, work: f64) {
        self.running_count -= 1;
        self.sweep_work += work;
        self.credit -= work.max(1.0);
    }
}

/// An engine may keep what it derives from a threshold, so each target gets an engine of its own.
pub(super) struct PassEngine {
    pub formulation: Arc<Formulation>,
    pub cutoff: Cutoff,
    pub engine: Box<dyn TaskEngine>,
}

impl PassEngine {
    /// Returns the new bound of `task`. `work_limit` or any request from the pool ends the pass early.
    pub fn run_pass(&mut self, context: &mut ThreadContext, task: &Task, work_limit: f64) -> f64 {
        let mut frontier = Frontier::default();
        frontier.tighten_cutoff(self.cutoff);
        let leaf =
            Leaf { id: LeafId::derive_root(&[]), path: task.path.clone(), bound: task.bound };
        frontier.add_leaf(leaf, task.hint.clone());
        context.pass_threshold = Some(self.cutoff.threshold);
        while context.shared.signals.get_request(context.thread_index) == Request::Continue
            && context.get_work() < work_limit
            && let Some(part) = frontier.take_task(Selection::Newest)
        {
            let (_, exploration) =
                explore_slice(context, &self.formulation, &mut *self.engine, &part);
            frontier.complete_task(part.id, exploration, self.cutoff);
        }
        context.pass_threshold = None;
        frontier.get_lowest_open_bound().min(self.cutoff.value)
    }
}

#[cfg(test)]
mod tests {
    use shunter_engine::{Branching, NodeEngine, NodeResult, SearchContext};
    use shunter_relax::CertifiedBound;
    use shunter_tree::{Branch, Decision, Hint, Side};

    use super::*;
    use crate::{
        restriction::Restriction,
        root::testing::{create_pool, generate_rail, run_job},
        solve::add_root_leaf,
    };

    /// Has a complete tree of 2^21 nodes, each of which is charged 10 units of work.
    #[derive(Clone, Default)]
    struct CompleteTree {
        task_depth: usize,
        depth: usize,
    }

    impl NodeEngine for CompleteTree {
        fn load_task(&mut self, path: &[Decision], _hint: Option<&Hint>) {
            (self.task_depth, self.depth) = (path.len(), path.len());
        }

        fn evaluate_node(&mut self, _context: &mut dyn SearchContext) -> NodeResult {
            if self.depth == 20 {
                return NodeResult::PRUNED;
            }
            NodeResult::Branched(Branching {
                branch: Branch { column: self.depth as u32, value: 0 },
                first_side: Side::Down,
                child_bounds: [CertifiedBound::TRIVIAL; 2],
            })
        }

        fn enter_child(&mut self, parent_depth: usize, _decision: Decision, _is_last_child: bool) {
            self.depth = self.task_depth + parent_depth + 1;
        }
    }

    #[test]
    fn pass_ends_at_its_work_limit_without_claiming_its_cutoff() {
        let shared = create_pool(&generate_rail(1), 0, |_| Default::default(), None);
        for (work_limit, expected) in [(1e6, f64::NEG_INFINITY), (f64::INFINITY, 1.0)] {
            let bound = run_job(&shared, move |context| {
                let columns = Arc::new(Restriction::identity(
                    context.shared.prepared.get_problem().column_count(),
                ));
                let formulation =
                    Arc::new(Formulation::from_node_engine(columns, 10.0, CompleteTree::default));
                let mut frontier = Frontier::default();
                add_root_leaf(&mut frontier);
                let task = frontier.take_task(Selection::Newest).unwrap();
                let cutoff = CutoffRule::default().convert_to_cutoff(1.0);
                let engine = formulation.create_engine(context);
                PassEngine { formulation, cutoff, engine }.run_pass(context, &task, work_limit)
            });
            assert_eq!(bound, expected);
        }
    }
}
