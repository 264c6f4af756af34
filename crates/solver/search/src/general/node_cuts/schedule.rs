//! Decides for all threads of a formulation whether nodes change their cuts, and whether they separate.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use parking_lot::Mutex;

/// Nodes have their own cuts once each costs this many changes of the rows, and until it costs half as much.
const MIN_NODE_WORK_FACTOR: f64 = 6.0;
/// A round is worth its time if the share of a branch's gain that it gives is at least this multiple of
/// the share of a node's work that it takes.
const MIN_EFFICIENCY: f64 = 0.3;
/// The children regain less of what later rounds give, so those need more.
const MIN_LATER_EFFICIENCY: f64 = 1.0;
/// Below the first efficiency, this share of the work goes to trials.
const TRIAL_WORK_SHARE: f64 = 0.03;
/// The weight of the latest node or round in a mean.
const MEAN_WEIGHT: f64 = 0.04;
/// One lucky round counts for no more than this many branches.
const MAX_RELATIVE_GAIN: f64 = 2.0;

#[derive(Default)]
pub(in crate::general) struct CutSchedule {
    state: Mutex<State>,
    /// The bytes of the local cuts that exist.
    pub total_bytes: Arc<AtomicUsize>,
}

#[derive(Default)]
struct State {
    /// Both decay with each node, so that their ratio is the recent work of a node without its cuts.
    node_work: f64,
    node_count: f64,
    has_own_cuts: bool,
    /// The decaying sums of the gains and the works of first rounds, relative to a branch and a node.
    round_gain: f64,
    round_work: f64,
    trial_credit: f64,
}

/// What a round of separation gained and cost.
#[derive(Clone, Copy)]
pub(super) struct RoundResult {
    /// Relative to the gain of a typical branch.
    pub relative_gain: f64,
    pub work: f64,
}

impl CutSchedule {
    /// Accounts for `node_count` nodes that took `work`. A change of the rows takes `change_work`.
    pub fn record_nodes(&self, node_count: u64, work: f64, change_work: f64) {
        let state = &mut *self.state.lock();
        let decay = (1.0 - MEAN_WEIGHT).powi(node_count.min(20) as i32);
        state.node_work = decay * state.node_work + work;
        state.node_count = decay * state.node_count + node_count as f64;
        state.trial_credit += TRIAL_WORK_SHARE * work;
        let factor = MIN_NODE_WORK_FACTOR * if state.has_own_cuts { 0.5 } else { 1.0 };
        state.has_own_cuts = state.node_work > factor * change_work * state.node_count;
    }

    pub fn has_own_cuts(&self) -> bool {
        self.state.lock().has_own_cuts
    }

    /// Returns whether a node starts to separate, given the memory for all local cuts.
    pub(super) fn is_separation_due(&self, max_bytes: usize) -> bool {
        let state = self.state.lock();
        (state.is_efficient() || state.trial_credit > 0.0)
            && self.total_bytes.load(Relaxed) < max_bytes
    }

    /// Returns whether the round was worth its time.
    pub(super) fn record_round(&self, result: RoundResult, is_first: bool) -> bool {
        let state = &mut *self.state.lock();
        let gain = result.relative_gain.clamp(0.0, MAX_RELATIVE_GAIN);
        let work = result.work * state.node_count.max(1.0) / state.node_work.max(1.0);
        if is_first {
            state.round_gain = (1.0 - MEAN_WEIGHT) * state.round_gain + gain;
            state.round_work = (1.0 - MEAN_WEIGHT) * state.round_work + work;
        }
        state.trial_credit =
            if state.is_efficient() { 0.0 } else { state.trial_credit - result.work };
        tracing::trace!(
            gain,
            work,
            is_first,
            state.round_gain,
            state.round_work,
            "separated at a node"
        );
        gain > MIN_LATER_EFFICIENCY * work
    }
}

impl State {
    fn is_efficient(&self) -> bool {
        self.round_gain >= MIN_EFFICIENCY * self.round_work
    }
}
