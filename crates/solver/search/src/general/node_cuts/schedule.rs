//! Decides for all threads of a formulation whether nodes change their cuts, and which separators they run.

use parking_lot::Mutex;
use shunter_cuts::NodeSeparator;

type ByGroup<T> = [T; NodeSeparator::GROUP_COUNT];

/// Nodes have their own cuts once each costs this many changes of the rows, and until it costs half as much.
const MIN_NODE_WORK_FACTOR: f64 = 6.0;
/// A round is worth its time if the share of a branch's gain that it gives is at least this multiple of
/// the share of a node's work that it takes.
const MIN_EFFICIENCY: f64 = 0.3;
/// The children regain less of what later rounds give, so those need more.
const MIN_LATER_EFFICIENCY: f64 = 1.0;
/// A group of separators below the first efficiency gets this share of the work for trials.
const TRIAL_WORK_SHARE: f64 = 0.01;
/// The weight of the latest node or round in a mean.
const MEAN_WEIGHT: f64 = 0.04;
/// One lucky round counts for no more than this many branches.
const MAX_RELATIVE_GAIN: f64 = 2.0;

#[derive(Default)]
pub(in crate::general) struct CutSchedule {
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Both decay with each node, so that their ratio is the recent work of a node without its cuts.
    node_work: f64,
    node_count: f64,
    has_own_cuts: bool,
    groups: ByGroup<GroupRecord>,
}

struct GroupRecord {
    /// The decaying sums of the gains and the works of first rounds, relative to a branch and a node.
    gain: f64,
    work: f64,
    trial_credit: f64,
}

impl Default for GroupRecord {
    /// A group may fail for the work of one node.
    fn default() -> Self {
        Self { gain: MIN_EFFICIENCY, work: 0.0, trial_credit: 0.0 }
    }
}

/// What a round of separation gained and cost.
#[derive(Clone, Copy)]
pub(super) struct RoundResult {
    pub is_due: ByGroup<bool>,
    /// Relative to the gain of a typical branch.
    pub relative_gain: f64,
    /// The parts of that gain, up to a common factor.
    pub shares: ByGroup<f64>,
    pub works: ByGroup<f64>,
}

impl CutSchedule {
    /// Accounts for `node_count` nodes that took `work`. A change of the rows takes `change_work`.
    pub fn record_nodes(&self, node_count: u64, work: f64, change_work: f64) {
        let state = &mut *self.state.lock();
        let decay = (1.0 - MEAN_WEIGHT).powi(node_count.min(20) as i32);
        state.node_work = decay * state.node_work + work;
        state.node_count = decay * state.node_count + node_count as f64;
        state.groups.iter_mut().for_each(|group| group.trial_credit += TRIAL_WORK_SHARE * work);
        let factor = MIN_NODE_WORK_FACTOR * if state.has_own_cuts { 0.5 } else { 1.0 };
        state.has_own_cuts = state.node_work > factor * change_work * state.node_count;
    }

    pub fn has_own_cuts(&self) -> bool {
        self.state.lock().has_own_cuts
    }

    /// Returns the groups of separators for the first round of a node.
    pub(super) fn select_groups(&self) -> ByGroup<bool> {
        self.state
            .lock()
            .groups
            .each_ref()
            .map(|group| group.is_efficient() || group.trial_credit > 0.0)
    }

    /// Returns the groups that were worth their time.
    pub(super) fn record_round(&self, result: RoundResult, is_first: bool) -> ByGroup<bool> {
        let state = &mut *self.state.lock();
        let total_share = result.shares.iter().sum::<f64>().max(f64::MIN_POSITIVE);
        std::array::from_fn(|index| {
            let group = &mut state.groups[index];
            let gain = result.relative_gain.clamp(0.0, MAX_RELATIVE_GAIN)
                * (result.shares[index] / total_share);
            let work = result.works[index] * state.node_count.max(1.0) / state.node_work.max(1.0);
            if is_first && result.is_due[index] {
                group.gain = (1.0 - MEAN_WEIGHT) * group.gain + gain;
                group.work = (1.0 - MEAN_WEIGHT) * group.work + work;
            }
            group.trial_credit =
                if group.is_efficient() { 0.0 } else { group.trial_credit - result.works[index] };
            gain > MIN_LATER_EFFICIENCY * work
        })
    }
}

impl GroupRecord {
    fn is_efficient(&self) -> bool {
        self.gain >= MIN_EFFICIENCY * self.work
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn group_without_a_gain_runs_only_in_trials() {
        let (schedule, mut round_counts) = (CutSchedule::default(), [0; _]);
        for _ in 0..1000 {
            schedule.record_nodes(1, 100.0, 1.0);
            let is_due = schedule.select_groups();
            let works = is_due.map(|is_due| 20.0 * f64::from(is_due));
            let shares = [0.0, 0.0, 1.0, 0.0];
            let is_repeated = schedule
                .record_round(RoundResult { is_due, relative_gain: 0.5, shares, works }, true);
            assert_eq!(is_repeated, [false, false, true, false]);
            (0..is_due.len()).for_each(|group| round_counts[group] += u32::from(is_due[group]));
        }
        assert!(matches!(round_counts, [50..60, 50..60, 1000, 50..60]), "{round_counts:?}");
    }
}
