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
    /// Returns the new bound of `task`. Any request from the pool ends the pass early.
    pub fn run_pass(&mut self, context: &mut ThreadContext, task: &Task) -> f64 {
        let mut frontier = Frontier::default();
        frontier.tighten_cutoff(self.cutoff);
        let leaf =
            Leaf { id: LeafId::derive_root(&[]), path: task.path.clone(), bound: task.bound };
        frontier.add_leaf(leaf, task.hint.clone());
        context.pass_threshold = Some(self.cutoff.threshold);
        while context.shared.signals.get_request(context.thread_index) == Request::Continue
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
