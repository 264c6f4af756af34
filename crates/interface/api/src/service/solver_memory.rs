//! Limits the memory of the linear programs that a coordinator solves: for `duals`, and to complete a start or a plan.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use shunter_client::ApiError;
use shunter_coordinator::MEMORY_GUARD_HOOK;
use shunter_model::Problem;

use super::Service;
use crate::http::memory::{Demand, Reservation, measure_resident_bytes};

/// The program and the solvers, without the fill of the factors.
const NONZERO_BYTES: usize = 80;
const ROW_OR_COLUMN_BYTES: usize = 500;
const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(10);
pub(super) const WHOLE_POOL: Demand = Demand { required_bytes: 0, peak_bytes: usize::MAX / 2 };

/// The memory of the completions of one [`Service`] clone.
#[derive(Clone, Default)]
pub(super) struct CompletionMemory {
    /// A reservation of the whole pool, and what a completion may add to its estimate. Without it, a completion
    /// takes what no request holds, so another request can stop it.
    pool: Option<(Reservation, usize)>,
    is_exhausted: Arc<AtomicBool>,
}

impl CompletionMemory {
    pub fn record_exhaustion(&self) {
        self.is_exhausted.store(true, Relaxed);
    }

    /// Returns the guard of the check of a stored solution.
    pub fn create_check_guard(&self) -> impl Fn() -> bool + Send + Sync + use<> {
        self.create_guard(Reservation::default(), 0)
    }

    /// Without the whole pool, the guard extends `memory` as the process grows beyond `reserved_bytes`.
    fn create_guard(
        &self,
        memory: Reservation,
        reserved_bytes: usize,
    ) -> impl Fn() -> bool + Send + Sync + use<> {
        let shared = self.clone();
        let try_hold = move |bytes| {
            let is_held = match shared.pool {
                Some((_, room_bytes)) => bytes <= room_bytes,
                None => memory.try_hold_extra_bytes(bytes),
            };
            if !is_held {
                shared.record_exhaustion();
            }
            is_held
        };
        create_growth_guard(measure_resident_bytes().map(|bytes| bytes + reserved_bytes), try_hold)
    }
}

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
    MEMORY_GUARD_HOOK.get_or_init(|| || Box::new(CompletionMemory::default().create_check_guard()));
}

impl Service {
    /// Returns the guard of a completion in `problem`. It has a reservation of its own, since it can outlast its request.
    pub(super) fn create_completion_guard(
        &self,
        problem: &Problem,
    ) -> impl Fn() -> bool + Send + Sync + use<> {
        let memory = Reservation::new(self, Default::default());
        self.completion_memory.create_guard(memory, estimate_solver_bytes(problem))
    }

    /// Runs `check`, whose result decides about stored solutions and so must not depend on other requests. If a
    /// guard stops any of its completions, it is repeated after `reserve_pool`, which reserves [`WHOLE_POOL`].
    /// `used_bytes` is what `check` needs beside them. Also returns whether a guard has stopped the last run.
    pub(super) async fn run_stored_solution_check<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        used_bytes: usize,
        reserve_pool: impl Future<Output = Result<Reservation, ApiError>>,
        check: impl Fn(Self) -> F,
    ) -> Result<(T, bool), ApiError> {
        let create_service = |pool| {
            let completion_memory = CompletionMemory { pool, is_exhausted: Arc::default() };
            (completion_memory.is_exhausted.clone(), Self { completion_memory, ..self.clone() })
        };
        let (is_exhausted, service) = create_service(None);
        let result = check(service).await?;
        if !is_exhausted.load(Relaxed) {
            return Ok((result, false));
        }
        drop(result);
        let memory = reserve_pool.await?;
        let room_bytes = memory.compute_room_bytes(used_bytes);
        let (is_exhausted, service) = create_service(Some((memory, room_bytes)));
        Ok((check(service).await?, is_exhausted.load(Relaxed)))
    }
}
