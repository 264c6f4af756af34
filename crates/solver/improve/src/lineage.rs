//! One solution that several threads improve at the same time.

use std::{sync::Arc, time::Duration};

use arc_swap::ArcSwap;
use crossbeam_queue::{ArrayQueue, SegQueue};
use ordered_float::OrderedFloat;
use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, seq::IndexedRandom};
use serde::{Deserialize, Serialize};
use shunter_lns::{Move, MoveMerger, WorkingPoint};

use crate::{
    methods::ArcFailures,
    strategy::{AttemptTotals, StrategyIndex, StrategyTable, Usage},
};

/// One exchange merges the moves with the highest gain, up to this many entries. The senders repeat the other
/// moves that still apply.
const MAX_MERGED_ENTRY_COUNT: usize = 100_000;
const MAX_CHANGED_COLUMN_COUNT: usize = 512;
/// A move queues this many of its columns, and one more for every second entry.
const MIN_SAMPLE_COUNT: usize = 10;

/// The result of one search.
pub(crate) struct Proposal {
    pub step: Move,
    pub attempt: Option<Attempt>,
}

/// The search that found a proposal.
pub(crate) struct Attempt {
    pub credit: Credit,
    pub duration: Duration,
    /// At the point from which it started.
    pub found_gain: f64,
}

/// The strategy that is credited with what a move gains when it is merged.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Credit {
    pub index: StrategyIndex,
    /// A higher gain cannot be repeated, and so says no more about the strategy.
    pub max_gain: f64,
}

/// A move for the process that merges the moves of a lineage.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SharedMove {
    pub step: Move,
    pub credit: Option<Credit>,
}

/// The mutable state of a [`Lineage`].
pub(crate) struct LineageState {
    pub merger: MoveMerger,
    pub strategies: StrategyTable,
    /// The merged proposals that the combiner has yet to get. `None` if no other process needs them.
    pub unsent_moves: Option<Vec<SharedMove>>,
}

impl LineageState {
    /// Merges the moves of other processes, by decreasing gain. Only what they gain here counts for their
    /// strategies, so one that repeats the work of other threads loses its share.
    pub fn merge_shared_moves(&mut self, mut moves: Vec<SharedMove>) {
        let point = self.merger.get_point();
        moves.sort_by_cached_key(|shared| OrderedFloat(-point.estimate_gain(&shared.step)));
        let mut entry_count = 0;
        for SharedMove { step, credit } in moves {
            if entry_count > MAX_MERGED_ENTRY_COUNT {
                break;
            }
            entry_count += step.0.len();
            if let (Some(gain), Some(credit)) = (self.merger.merge_move(&step), credit) {
                self.record_attempts(credit, gain, AttemptTotals::default());
            }
        }
    }

    fn record_attempts(&mut self, credit: Credit, gain: f64, mut totals: AttemptTotals) {
        totals.merged_gain = gain.max(0.0);
        totals.usage.gain = gain.min(credit.max_gain).max(0.0);
        self.strategies.record_attempts(credit.index, totals);
    }
}

pub(crate) struct Lineage {
    point: ArcSwap<WorkingPoint>,
    strategies: ArcSwap<StrategyTable>,
    /// Each thread merges after it proposes, so the length stays near the number of threads.
    proposals: SegQueue<Proposal>,

    state: Mutex<LineageState>,
    pub arc_failures: ArcFailures,
    /// The strategies whose first attempt is running in this process.
    pub untried_strategies: Mutex<Vec<StrategyIndex>>,
    /// Columns that the attempts of this process have changed. Further gains are likely near them.
    pub changed_columns: ArrayQueue<u32>,
}

impl Lineage {
    pub fn new(point: WorkingPoint, strategies: StrategyTable) -> Self {
        Self {
            arc_failures: ArcFailures::new(point.get_values().len()),
            point: ArcSwap::from_pointee(point.clone()),
            strategies: ArcSwap::from_pointee(strategies.clone()),
            changed_columns: ArrayQueue::new(MAX_CHANGED_COLUMN_COUNT),
            proposals: SegQueue::new(),
            untried_strategies: Mutex::default(),
            state: Mutex::new(LineageState {
                merger: MoveMerger::new(point),
                strategies,
                unsent_moves: None,
            }),
        }
    }

    pub fn get_point(&self) -> Arc<WorkingPoint> {
        self.point.load_full()
    }

    pub fn get_objective(&self) -> f64 {
        self.point.load().get_objective()
    }

    pub fn get_strategies(&self) -> Arc<StrategyTable> {
        self.strategies.load_full()
    }

    /// Queues random columns of `step` in [`Self::changed_columns`].
    pub fn record_changes(&self, step: &Move, random: &mut impl Rng) {
        for _ in 0..(MIN_SAMPLE_COUNT + step.0.len() / 2).min(MAX_CHANGED_COLUMN_COUNT) {
            step.0.choose(random).map(|&(column, _)| self.changed_columns.force_push(column));
        }
    }

    /// Merges `proposal`, or leaves it to the thread that is merging.
    pub fn submit_proposal(&self, proposal: Proposal) {
        self.proposals.push(proposal);
        while !self.proposals.is_empty()
            && let Some(mut state) = self.state.try_lock()
        {
            self.publish_state(&mut state);
        }
    }

    /// Merges the queued proposals, calls `update` and publishes the result. It waits for at most one merge.
    pub fn update_state<T>(&self, update: impl FnOnce(&mut LineageState) -> T) -> T {
        let mut state = self.state.lock();
        self.merge_proposals(&mut state);
        let result = update(&mut state);
        self.publish_state(&mut state);
        MutexGuard::unlock_fair(state);
        result
    }

    fn publish_state(&self, state: &mut LineageState) {
        self.merge_proposals(state);
        let point = state.merger.get_point();
        if point.get_version() != self.point.load().get_version() {
            self.point.store(point.clone().into());
        }
        self.strategies.store(state.strategies.clone().into());
    }

    fn merge_proposals(&self, state: &mut LineageState) {
        let proposals = std::iter::from_fn(|| self.proposals.pop()).take(self.proposals.len());
        for Proposal { step, attempt } in proposals {
            let gain = state.merger.merge_move(&step);
            if let Some(Attempt { credit, duration, found_gain }) = attempt {
                let usage = Usage { attempt_count: 1, gain: 0.0, seconds: duration.as_secs_f64() };
                let gain = gain.unwrap_or(0.0);
                let totals =
                    AttemptTotals { usage, found_gain: found_gain.max(gain), merged_gain: 0.0 };
                state.record_attempts(credit, gain, totals);
            }
            if let (Some(_), Some(moves)) = (gain, &mut state.unsent_moves) {
                moves.push(SharedMove { step, credit: attempt.map(|attempt| attempt.credit) });
            }
        }
    }
}
