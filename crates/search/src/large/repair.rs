//! Chooses the neighbourhoods that make an infeasible point feasible.
//!
//! While repairs succeed they stay small. As the share of failures rises, so does the level, which
//! doubles the size of the neighbourhoods and the penalty on violations.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rand::{Rng, seq::IndexedRandom};
use shunter_lns::{ClassSet, Guide, Region, RowStructure, Shape, WorkingPoint, select_columns};

use crate::pool::ThreadContext;

const SMALLEST_SIZE: usize = 1000;
const MAX_LEVEL: u32 = 6;
const PRESSURE_PER_LEVEL: u32 = 16;
/// One success makes up for this many failures.
const PRESSURE_RELIEF: u32 = 3;
/// The point is abandoned after this many failures in a row on each thread.
const FAILURE_LIMIT: u32 = 100;

#[derive(Default)]
pub(super) struct Repair {
    pressure: AtomicU32,
    consecutive_failure_count: AtomicU32,
    /// The time of the first failure since the last success.
    failing_since: Mutex<Option<Instant>>,
}

pub(super) struct RepairAttempt {
    pub columns: Vec<u32>,
    pub size: usize,
    /// The penalty of a violation, relative to the largest cost.
    pub penalty_factor: f64,
}

impl Repair {
    pub fn plan_attempt(
        &self,
        context: &mut ThreadContext,
        point: &WorkingPoint,
        guide: &Guide,
        structure: &RowStructure,
    ) -> RepairAttempt {
        let random = &mut context.random;
        let level = random.random_range(
            0..=(1 + self.pressure.load(Relaxed) / PRESSURE_PER_LEVEL).min(MAX_LEVEL),
        );
        let shape = *Shape::ALL.choose(random).expect("there is a shape");
        let region = Region { shape, classes: ClassSet::ALL, size: SMALLEST_SIZE << level };
        RepairAttempt {
            columns: select_columns(point, guide, structure, region, random),
            size: region.size,
            penalty_factor: f64::from(4 << level),
        }
    }

    pub fn record_attempt(&self, is_success: bool) {
        let update_pressure = |pressure: u32| match is_success {
            true => Some(pressure.saturating_sub(PRESSURE_RELIEF)),
            false => Some((pressure + 1).min(MAX_LEVEL * PRESSURE_PER_LEVEL)),
        };
        _ = self.pressure.fetch_update(Relaxed, Relaxed, update_pressure);
        if is_success {
            self.forget_failures();
        } else {
            self.consecutive_failure_count.fetch_add(1, Relaxed);
            self.failing_since.lock().get_or_insert_with(Instant::now);
        }
    }

    /// Returns for how long all attempts have failed.
    pub fn get_stall_time(&self) -> Duration {
        self.failing_since.lock().map_or(Duration::ZERO, |time| time.elapsed())
    }

    pub fn is_hopeless(&self, thread_count: usize) -> bool {
        self.consecutive_failure_count.load(Relaxed) > FAILURE_LIMIT * thread_count as u32
    }

    pub fn reset_counts(&self) {
        self.pressure.store(0, Relaxed);
        self.forget_failures();
    }

    fn forget_failures(&self) {
        self.consecutive_failure_count.store(0, Relaxed);
        *self.failing_since.lock() = None;
    }
}
