//! One solution that several threads improve at the same time.

use std::{sync::Arc, time::Duration};

use arc_swap::ArcSwap;
use crossbeam_queue::{ArrayQueue, SegQueue};
use parking_lot::Mutex;
use rand::{Rng, seq::IndexedRandom};
use shunter_lns::{Move, MoveMerger, WorkingPoint};

use crate::{
    methods::ArcFailures,
    strategy::{StrategyIndex, StrategyTable, Usage},
};

const MAX_CHANGED_COLUMN_COUNT: usize = 512;
/// A move queues this many of its columns, and one more for every second entry.
const MIN_SAMPLE_COUNT: usize = 10;

/// The result of one search.
pub(crate) struct Proposal {
    pub step: Move,
    pub attempt: Option<Attempt>,
}

/// The search that is credited with the gain of a proposal.
pub(crate) struct Attempt {
    pub index: StrategyIndex,
    pub duration: Duration,
    /// A higher gain cannot be repeated, and so says no more about the strategy.
    pub max_gain: f64,
}

/// The mutable state of a [`Lineage`].
pub(crate) struct LineageState {
    pub merger: MoveMerger,
    pub strategies: StrategyTable,
    /// The merged proposals that the combiner has yet to get. `None` if no other process needs them.
    pub unsent_moves: Option<Vec<Move>>,
}

pub(crate) struct Lineage {
    point: ArcSwap<WorkingPoint>,
    strategies: ArcSwap<StrategyTable>,
    /// Each thread merges after it proposes, so the length stays near the number of threads.
    proposals: SegQueue<Proposal>,
    /// The attempts of other processes.
    usages: SegQueue<(StrategyIndex, Usage)>,
    state: Mutex<LineageState>,
    pub arc_failures: ArcFailures,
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
            usages: SegQueue::new(),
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
        while !self.proposals.is_empty() && self.try_update(|_| ()).is_some() {}
    }

    /// As [`Self::submit_proposal`], for the moves and attempts of another process.
    pub fn submit_report(&self, moves: Vec<Move>, usages: Vec<(StrategyIndex, Usage)>) {
        moves.into_iter().for_each(|step| self.proposals.push(Proposal { step, attempt: None }));
        usages.into_iter().for_each(|usage| self.usages.push(usage));
        self.try_update(|_| ());
    }

    /// Merges the queued proposals, calls `update` and publishes the result. Returns `None` at once
    /// if another thread holds the state.
    pub fn try_update<T>(&self, update: impl FnOnce(&mut LineageState) -> T) -> Option<T> {
        let mut state = self.state.try_lock()?;
        self.merge_proposals(&mut state);
        let result = update(&mut state);
        self.merge_proposals(&mut state);
        let point = state.merger.get_point();
        if point.get_version() != self.point.load().get_version() {
            self.point.store(point.clone().into());
        }
        self.strategies.store(state.strategies.clone().into());
        Some(result)
    }

    fn merge_proposals(&self, state: &mut LineageState) {
        while let Some((index, usage)) = self.usages.pop() {
            state.strategies.record_usage(index, usage);
        }
        let proposals = std::iter::from_fn(|| self.proposals.pop()).take(self.proposals.len());
        for Proposal { step, attempt } in proposals {
            let gain = state.merger.merge_move(&step);
            if let Some(Attempt { index, duration, max_gain }) = attempt {
                let (gain, seconds) =
                    (gain.unwrap_or(0.0).min(max_gain).max(0.0), duration.as_secs_f64());
                state.strategies.record_usage(index, Usage { attempt_count: 1, gain, seconds });
            }
            if let (Some(_), Some(moves)) = (gain, &mut state.unsent_moves) {
                moves.push(step);
            }
        }
    }
}
