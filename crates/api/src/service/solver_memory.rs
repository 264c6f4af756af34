//! Limits the memory of the linear programs that a coordinator solves: for `duals`, and to complete a start or a plan.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shunter_coordinator::{MEMORY_GUARD_HOOK, MemoryGuard};
use shunter_model::Problem;

use super::Service;
use crate::http::memory::{Reservation, measure_resident_bytes};

/// The program and the solvers, without the fill of the factors.
const NONZERO_BYTES: usize = 80;
const ROW_OR_COLUMN_BYTES: usize = 500;
const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) fn estimate_solver_bytes(problem: &Problem) -> usize {
    NONZERO_BYTES * problem.nonzero_count()
        + ROW_OR_COLUMN_BYTES * (problem.row_count() + problem.column_count())
}

/// No estimate bounds the fill of the factors. The result extends `memory` as the process grows beyond
/// `reserved_bytes`, and returns true from the first time that this fails.
pub(super) fn create_memory_guard(
    memory: Option<Reservation>,
    reserved_bytes: usize,
) -> impl Fn() -> bool + Send + Sync {
    let initial_bytes = memory.as_ref().and_then(|_| measure_resident_bytes());
    let try_hold = move |bytes| memory.as_ref().is_some_and(|own| own.try_hold_extra_bytes(bytes));
    create_growth_guard(initial_bytes.map(|bytes| bytes + reserved_bytes), try_hold)
}

/// Returns the guard of the check of a stored solution. With `room_bytes`, its caller has reserved that much.
/// Without, it takes what no request holds, so another request can stop it.
pub(super) fn create_check_guard(room_bytes: Option<usize>) -> MemoryGuard {
    match room_bytes {
        Some(room_bytes) => Box::new(create_growth_guard(measure_resident_bytes(), move |bytes| {
            bytes <= room_bytes
        })),
        None => Box::new(create_memory_guard(Some(Reservation::default()), 0)),
    }
}

/// The result is true from the first time that `try_hold` refuses the resident memory beyond `base_bytes`.
fn create_growth_guard(
    base_bytes: Option<usize>,
    try_hold: impl Fn(usize) -> bool + Send + Sync,
) -> impl Fn() -> bool + Send + Sync {
    let state = Mutex::new((Instant::now(), false));
    move || {
        let (last_poll, is_exhausted) = &mut *state.lock();
        if let Some(base_bytes) = base_bytes
            && !*is_exhausted
            && last_poll.elapsed() >= MEMORY_POLL_INTERVAL
        {
            let resident_bytes = measure_resident_bytes().unwrap_or(0);
            let excess_bytes = resident_bytes.saturating_sub(base_bytes);
            // The arrays of the factors double.
            *is_exhausted = excess_bytes > 0 && !try_hold(2 * excess_bytes);
            *last_poll = Instant::now();
        }
        *is_exhausted
    }
}

/// Limits the completions that the coordinator itself starts. No request has reserved a part of their memory.
pub(super) fn register_memory_guard() {
    MEMORY_GUARD_HOOK.get_or_init(|| || create_check_guard(None));
}

impl Service {
    /// Returns the guard of a completion in `problem`. It has a reservation of its own, since it can outlast its request.
    pub(super) fn create_completion_guard(
        &self,
        problem: &Problem,
    ) -> impl Fn() -> bool + Send + Sync + use<> {
        let memory = Reservation::new(self, Default::default());
        let room_bytes = self.completion_room_bytes;
        let try_hold = move |bytes| match room_bytes {
            Some(room_bytes) => bytes <= room_bytes,
            None => memory.try_hold_extra_bytes(bytes),
        };
        let base_bytes =
            measure_resident_bytes().map(|bytes| bytes + estimate_solver_bytes(problem));
        create_growth_guard(base_bytes, try_hold)
    }
}
