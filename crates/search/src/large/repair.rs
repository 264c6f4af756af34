//! Chooses the neighbourhoods that make an infeasible point feasible.
//!
//! While repairs succeed they stay small. As the share of failures rises, so does the level, which
//! doubles the size of the neighbourhoods and the penalty on violations.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, seq::IndexedRandom};
use shunter_lns::{ClassSet, Guide, Region, RowStructure, Shape, WorkingPoint, select_columns};
use shunter_model::Problem;

use super::dive::is_narrow;
use crate::pool::ThreadContext;

const SMALLEST_SIZE: usize = 1000;
const MAX_LEVEL: u32 = 6;
const PRESSURE_PER_LEVEL: u32 = 16;
/// One success makes up for this many failures.
const PRESSURE_RELIEF: u32 = 3;
/// From this level on, one repair at a time also frees all continuous and wide integer columns.
const GLOBAL_LEVEL: u32 = 4;
/// The size whose work limit such a repair gets.
const GLOBAL_SIZE: usize = 100_000;
/// The point is abandoned after this many failures in a row on each thread.
const FAILURE_LIMIT: u32 = 100;

#[derive(Default)]
pub(super) struct Repair {
    pressure: AtomicU32,
    consecutive_failure_count: AtomicU32,
    global_repair: Mutex<()>,
}

pub(super) struct RepairAttempt<'a> {
    pub columns: Vec<u32>,
    pub size: usize,
    /// The penalty of a violation, relative to the largest cost.
    pub penalty_factor: f64,
    _global_repair: Option<MutexGuard<'a, ()>>,
}

impl Repair {
    pub fn plan_attempt(
        &self,
        context: &mut ThreadContext,
        point: &WorkingPoint,
        guide: &Guide,
        structure: &RowStructure,
        problem: &Problem,
    ) -> RepairAttempt<'_> {
        let random = &mut context.random;
        let level = random.random_range(
            0..=(1 + self.pressure.load(Relaxed) / PRESSURE_PER_LEVEL).min(MAX_LEVEL),
        );
        let shape = *Shape::ALL.choose(random).expect("there is a shape");
        let region = Region { shape, classes: ClassSet::ALL, size: SMALLEST_SIZE << level };
        let (mut columns, mut size) =
            (select_columns(point, guide, structure, region, random), region.size);
        // Surplus and shortage in a network can lie further apart than any neighbourhood reaches.
        let global_repair = self.global_repair.try_lock().filter(|_| level >= GLOBAL_LEVEL);
        if global_repair.is_some() {
            let is_wide = |&column: &u32| !is_narrow(problem, column as usize);
            columns.extend((0..problem.column_count() as u32).filter(is_wide));
            columns.sort_unstable();
            columns.dedup();
            size += GLOBAL_SIZE;
        }
        RepairAttempt {
            columns,
            size,
            penalty_factor: f64::from(4 << level),
            _global_repair: global_repair,
        }
    }

    pub fn record_attempt(&self, is_success: bool) {
        let update_pressure = |pressure: u32| match is_success {
            true => Some(pressure.saturating_sub(PRESSURE_RELIEF)),
            false => Some((pressure + 1).min(MAX_LEVEL * PRESSURE_PER_LEVEL)),
        };
        _ = self.pressure.fetch_update(Relaxed, Relaxed, update_pressure);
        match is_success {
            true => self.consecutive_failure_count.store(0, Relaxed),
            false => _ = self.consecutive_failure_count.fetch_add(1, Relaxed),
        }
    }

    pub fn is_hopeless(&self, thread_count: usize) -> bool {
        self.consecutive_failure_count.load(Relaxed) > FAILURE_LIMIT * thread_count as u32
    }

    pub fn reset_counts(&self) {
        self.pressure.store(0, Relaxed);
        self.consecutive_failure_count.store(0, Relaxed);
    }
}
