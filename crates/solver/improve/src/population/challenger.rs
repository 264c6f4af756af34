//! A lineage that competes with the incumbent for a share of the time.

use std::{
    sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use shunter_lns::WorkingPoint;

use crate::{lineage::Lineage, time_share::TimeShare};

/// The thread-seconds before the first evaluation, for each matrix entry.
const FIRST_EFFORT_PER_NONZERO: f64 = 8e-6;
/// And at least for each thread. Until its first exchanges, a large group finds each gain many times.
const FIRST_EFFORT_PER_THREAD: f64 = 0.7;
/// A search is projected to gain this multiple of what the last doubling of its effort gained.
const PROJECTION_FACTOR: f64 = 3.0;
/// Until then it takes no parts of other solutions, which would replace its unimproved ones.
const ISOLATED_EVALUATION_COUNT: u32 = 3;

/// One that is still behind after a further doubling rarely ends much better than the incumbent.
const LATE_TIME_SHARE: f64 = 0.2;
/// Most challengers lose, and each member of a group reports the same progress.
const CREDITED_SHARE: f64 = 0.05;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ChallengerTerms {
    pub id: u64,
    pub time_share: f64,
    /// The threads of the group.
    pub thread_count: usize,
}

pub(crate) struct Challenger {
    pub lineage: Lineage,
    pub terms: ChallengerTerms,
    time_share: TimeShare,
    first_effort_seconds: f64,
    evaluation_count: AtomicU32,
    /// The bits of the objective at the last [`Self::take_uncredited_gain`].
    credited_objective: AtomicU64,
}

impl Challenger {
    pub fn new(point: WorkingPoint, main: &Lineage, terms: ChallengerTerms) -> Self {
        Self {
            credited_objective: point.get_objective().to_bits().into(),
            first_effort_seconds: (FIRST_EFFORT_PER_NONZERO
                * point.get_problem().nonzero_count() as f64)
                .max(FIRST_EFFORT_PER_THREAD * terms.thread_count as f64),
            lineage: Lineage::new(point, main.get_strategies().fork_table()),
            terms,
            time_share: TimeShare::default(),
            evaluation_count: AtomicU32::new(0),
        }
    }

    pub fn is_due_for_attempt(&self) -> bool {
        self.time_share.is_due()
    }

    /// Records an attempt on this challenger or on the main lineage.
    pub fn record_attempt(&self, duration: Duration, is_own: bool) {
        let is_late = self.get_evaluation_count() > ISOLATED_EVALUATION_COUNT;
        let time_share = if is_late { LATE_TIME_SHARE } else { self.terms.time_share };
        self.time_share.record_task(duration, is_own, time_share);
    }

    /// Returns the thread-seconds at which the next evaluation is due.
    pub fn get_effort_seconds(&self) -> f64 {
        self.first_effort_seconds * f64::from(self.evaluation_count.load(Relaxed)).exp2()
    }

    /// Doubles the effort until it is well past `seconds`. Returns the index of the last skipped evaluation.
    pub fn skip_to_next_evaluation(&self, seconds: f64) -> u32 {
        let index = (seconds / self.first_effort_seconds).log2().round().clamp(0.0, 60.0) as u32;
        self.set_evaluation_count(index + 1);
        index
    }

    pub fn get_evaluation_count(&self) -> u32 {
        self.evaluation_count.load(Relaxed)
    }

    pub fn set_evaluation_count(&self, count: u32) {
        self.evaluation_count.store(count, Relaxed);
    }

    /// Returns the progress since the previous call, for which the policy is to keep threads on it.
    pub fn take_uncredited_gain(&self) -> f64 {
        let objective = self.lineage.get_objective();
        let previous = f64::from_bits(self.credited_objective.swap(objective.to_bits(), Relaxed));
        CREDITED_SHARE * (previous - objective).max(0.0)
    }

    pub fn is_isolated(&self) -> bool {
        self.evaluation_count.load(Relaxed) < ISOLATED_EVALUATION_COUNT
    }
}

/// Estimates the final objective of a search from its objectives before and after a doubling of effort.
pub(crate) fn project_objective(previous: f64, current: f64) -> f64 {
    current - PROJECTION_FACTOR * (previous - current)
}
