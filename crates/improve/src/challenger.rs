//! A lineage that competes with the incumbent for a share of the time.
//!
//! A candidate, such as a new dive, cannot be compared with an incumbent that has been improved for
//! minutes. So its effort doubles for as long as it is projected to pass the incumbent.

use std::{
    sync::atomic::{AtomicI64, AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use shunter_lns::WorkingPoint;

use crate::lineage::Lineage;

/// The thread-seconds before the first evaluation, for each matrix entry.
const FIRST_EFFORT_PER_NONZERO: f64 = 8e-6;
/// A search is projected to gain this multiple of what the last doubling of its effort gained.
const PROJECTION_FACTOR: f64 = 3.0;
/// Until then it takes no parts of other solutions, which would replace its unimproved ones.
const ISOLATED_EVALUATION_COUNT: u32 = 3;

pub(crate) struct Challenger {
    pub lineage: Lineage,
    /// Whether its objective includes the prices of the linking rows.
    pub is_priced: bool,
    time_share: f64,
    /// By how many microseconds it is ahead of its share.
    surplus: AtomicI64,
    first_effort_seconds: f64,
    evaluation_count: AtomicU32,
}

impl Challenger {
    pub fn new(point: WorkingPoint, main: &Lineage, time_share: f64, is_priced: bool) -> Self {
        Self {
            first_effort_seconds: FIRST_EFFORT_PER_NONZERO
                * point.get_problem().nonzero_count() as f64,
            lineage: Lineage::new(point, main.get_strategies().fork_table()),
            is_priced,
            time_share,
            surplus: AtomicI64::new(0),
            evaluation_count: AtomicU32::new(0),
        }
    }

    pub fn is_due_for_attempt(&self) -> bool {
        self.surplus.load(Relaxed) <= 0
    }

    /// Records an attempt on this challenger or on the main lineage.
    pub fn record_attempt(&self, duration: Duration, is_own: bool) {
        let surplus = (f64::from(is_own) - self.time_share) * duration.as_micros() as f64;
        self.surplus.fetch_add(surplus as i64, Relaxed);
    }

    /// Returns the thread-seconds at which the next evaluation is due.
    pub fn get_effort_seconds(&self) -> f64 {
        self.first_effort_seconds * f64::from(self.evaluation_count.load(Relaxed)).exp2()
    }

    /// Returns whether an evaluation is due, and if so doubles the effort.
    pub fn take_evaluation(&self) -> bool {
        let is_due = self.lineage.get_strategies().get_total_seconds() >= self.get_effort_seconds();
        self.evaluation_count.fetch_add(is_due.into(), Relaxed);
        is_due
    }

    pub fn is_isolated(&self) -> bool {
        self.evaluation_count.load(Relaxed) < ISOLATED_EVALUATION_COUNT
    }
}

/// Estimates the final objective of a search from its objectives before and after a doubling of effort.
pub(crate) fn project_objective(previous: f64, current: f64) -> f64 {
    current - PROJECTION_FACTOR * (previous - current)
}
