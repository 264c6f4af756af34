//! Limits the memory of a request. A failed allocation ends the process, and the client's retry
//! would then end the next leader.
//!
//! The limit depends on the coordinator and its ledger, so a refusal is committed under its request id.
//! `journal/bugs/request_exhausts_coordinator_memory.md` has the measurements behind the estimates.

use std::{
    io::{BufRead, BufReader, Read},
    sync::{
        Arc, LazyLock, OnceLock, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use shunter_client::{ApiError, ErrorCode};
use shunter_transport::run_blocking;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use tokio_util::sync::CancellationToken;

use super::memory_budget::{Allocation, Pool, RequestKind};
use crate::Service;

/// A growing buffer doubles, and holds both allocations meanwhile.
pub const BUFFER_COPY_COUNT: usize = 3;
const SOLUTION_LINE_BYTES: usize = 160;
/// Bounds the time of an estimate. The reader refuses this size below 8 million rows and columns.
const MAX_MEASURED_SOLUTION_BYTES: u64 = 4 << 30;
/// A request up to this fraction of the limit is small.
const LARGE_REQUEST_DIVISOR: usize = 16;
/// The small requests together have this fraction of the limit. Further ones count as large.
const SMALL_POOL_DIVISOR: usize = 8;
/// A growing request keeps its part of the small pool while it waits for the large one. So the last eighth
/// of that pool is for growing requests up to this fraction of the limit.
const TINY_REQUEST_DIVISOR: usize = 128;
/// With the blocks that the allocator retains, a request can add this multiple of its estimate to the resident memory.
const RESIDENT_FACTOR: usize = 2;
/// What an idle coordinator maps of `ulimit -v`: its code, its stacks and the first arenas.
const IDLE_ADDRESS_BYTES: u64 = 160 << 20;
/// The caches, the transfers and the verifications of an active job hold up to this multiple of its model.
const ACTIVE_MODEL_FACTOR: usize = 4;

static RESIDENT_LIMIT_BYTES: LazyLock<usize> =
    LazyLock::new(|| find_memory_limit().map_or(usize::MAX, |bytes| bytes as usize));

static PROCESS_LIMIT_BYTES: LazyLock<usize> = LazyLock::new(|| {
    // These limits also count the address space that the allocator reserves and does not use.
    let limits =
        [(Resource::Data, 0), (Resource::As, IDLE_ADDRESS_BYTES)].map(|(resource, idle_bytes)| {
            let bytes = getrlimit(resource).current?;
            Some((bytes.saturating_sub(idle_bytes) / 2).max(bytes / 8))
        });
    limits.into_iter().flatten().map(|bytes| bytes as usize).fold(*RESIDENT_LIMIT_BYTES, usize::min)
});

/// The queries in progress, each with the token that closes its connection.
static QUERIES: Mutex<Vec<(Weak<ReservationState>, CancellationToken)>> = Mutex::new(Vec::new());

/// While its latest argument is true, the allocator returns each freed block to the system at once.
pub static FREE_MEMORY_HOOK: OnceLock<fn(bool)> = OnceLock::new();

fn release_free_memory(is_memory_low: bool) {
    FREE_MEMORY_HOOK.get().inspect(|release| release(is_memory_low));
}

/// Returns the memory limit of this process's cgroup, or else the memory of the machine.
pub fn find_memory_limit() -> Option<u64> {
    let (mut system, pid) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    system.refresh_memory();
    let (processes, details) = (ProcessesToUpdate::Some(&[pid]), ProcessRefreshKind::nothing());
    system.refresh_processes_specifics(processes, false, details);
    let cgroup = system.process(pid)?.cgroup_limits();
    Some(cgroup.map_or(system.total_memory(), |limits| limits.total_memory))
}

/// Returns the resident memory of this process.
pub fn measure_resident_bytes() -> Option<usize> {
    let (mut system, pid) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    let details = ProcessRefreshKind::nothing().without_tasks().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, details);
    Some(system.process(pid)?.memory() as usize)
}

/// Returns the memory that a coordinator in this process can use for the models of its jobs, beside the requests.
pub fn get_process_limit_bytes() -> usize {
    (*PROCESS_LIMIT_BYTES).min(*RESIDENT_LIMIT_BYTES / 2)
}

fn get_request_limit() -> usize {
    *PROCESS_LIMIT_BYTES / 4 * 3
}

/// What a step of a request needs.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    /// A request is refused without these.
    pub required_bytes: usize,
    /// An upper bound, which is reserved as far as the limit allows.
    pub peak_bytes: usize,
}

impl Demand {
    pub fn from_required_bytes(byte_count: usize) -> Self {
        Self { required_bytes: byte_count, peak_bytes: byte_count }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LedgerSize {
    pub tree_bytes: usize,
    pub record_bytes: usize,
}

/// The memory that one request may need. The last clone releases it.
#[derive(Clone, Default)]
pub struct Reservation(Arc<ReservationState>);

#[derive(Default)]
struct ReservationState {
    service: Option<Service>,
    /// Estimated once, and only if the request is large or a submit.
    ledger_size: OnceLock<LedgerSize>,
    /// The models of the active jobs. Estimated once, and only if the request is large.
    active_model_bytes: OnceLock<usize>,
    /// The model of a submit.
    new_model_bytes: AtomicUsize,
    /// Whether this submit has the request id of a job.
    is_retry: AtomicBool,
    required_bytes: AtomicUsize,
    peak_bytes: AtomicUsize,
    allocation: Allocation,
    /// That of the process when the request became large.
    initial_resident_bytes: OnceLock<usize>,
    has_cleared_caches: AtomicBool,
    /// What is left of the time for all waits, if that is limited.
    wait_timeout: Mutex<Option<Duration>>,
}

impl Drop for ReservationState {
    fn drop(&mut self) {
        if *self.has_cleared_caches.get_mut() {
            release_free_memory(false);
        }
    }
}

impl Reservation {
    pub fn new(service: &Service, kind: RequestKind) -> Self {
        let (service, allocation) = (Some(service.clone()), Allocation::new(kind));
        let mut state = ReservationState::default();
        (state.service, state.allocation) = (service, allocation);
        Self(Arc::new(state))
    }

    /// The models of the active jobs do not lower this limit, since those jobs wait for the task.
    pub fn create_for_task(service: &Service) -> Self {
        let memory = Self::new(service, RequestKind::default());
        memory.0.active_model_bytes.get_or_init(|| 0);
        memory
    }

    /// The retry of an accepted submit must be accepted too, so the active jobs, its own included, do not lower its limit.
    pub fn set_request_id(&self, request_id: &str) {
        let is_retry =
            self.0.service.as_ref().is_some_and(|service| service.has_request_id(request_id));
        self.0.is_retry.store(is_retry, Relaxed);
    }

    /// Counts the model that this request submits among those of the active jobs.
    pub fn set_new_model_bytes(&self, byte_count: usize) {
        self.0.new_model_bytes.store(byte_count, Relaxed);
    }

    /// Lets [`Self::evict_queries`] end this query by cancelling `connection`.
    pub fn register_query(&self, connection: CancellationToken) {
        let mut queries = QUERIES.lock();
        queries.retain(|(query, _)| query.strong_count() > 0);
        queries.push((Arc::downgrade(&self.0), connection));
    }

    /// Ends the queries that hold the large pool, if the added demands fit without them. Returns whether they do.
    pub fn evict_queries(&self) -> bool {
        let queries = QUERIES.lock().clone();
        let holders = Vec::from_iter(queries.into_iter().filter_map(|(query, connection)| {
            let byte_count = query.upgrade()?.allocation.get_large_bytes();
            (byte_count > 0).then_some((byte_count, connection))
        }));
        let query_bytes = holders.iter().map(|(byte_count, _)| byte_count).sum();
        let other_bytes = self.0.allocation.get_other_large_bytes().saturating_sub(query_bytes);
        if other_bytes + self.get_peak_bytes().min(self.get_limit()) > self.get_limit() {
            return false;
        }
        for (byte_count, connection) in holders.iter().filter(|(_, token)| !token.is_cancelled()) {
            tracing::warn!(
                byte_count,
                "closing the connection of a query whose memory a job needs"
            );
            connection.cancel();
        }
        true
    }

    /// Limits the total time that further demands wait for memory to `timeout`.
    pub fn set_wait_timeout(&self, timeout: Duration) {
        *self.0.wait_timeout.lock() = Some(timeout);
    }

    /// Returns what the waits have left of that timeout.
    pub fn get_wait_timeout(&self) -> Option<Duration> {
        *self.0.wait_timeout.lock()
    }

    pub async fn add_bytes(&self, byte_count: usize) -> Result<(), ApiError> {
        self.add_demand(Demand::from_required_bytes(byte_count)).await
    }

    /// Waits while other requests hold the memory. Of each kind, one large request at a time can grow further.
    pub async fn add_demand(&self, demand: Demand) -> Result<(), ApiError> {
        self.reserve_demand(demand, true).await
    }

    /// As [`Self::add_demand`], for a request that will wait for no further memory.
    pub async fn add_last_demand(&self, demand: Demand) -> Result<(), ApiError> {
        self.reserve_demand(demand, false).await
    }

    async fn reserve_demand(&self, demand: Demand, can_grow: bool) -> Result<(), ApiError> {
        self.0.required_bytes.fetch_add(demand.required_bytes, Relaxed);
        let total_bytes =
            self.0.peak_bytes.fetch_add(demand.peak_bytes, Relaxed) + demand.peak_bytes;
        self.check_limit()?;
        if self.try_small_pool(total_bytes, can_grow) {
            return Ok(());
        }
        let limit = self.get_limit();
        let resize = self.0.allocation.resize_large(total_bytes.min(limit), limit, can_grow);
        self.wait_for_resize(resize).await?;
        // No estimate counts the caches, so they yield to a request that needs their memory.
        let initial_bytes =
            *self.0.initial_resident_bytes.get_or_init(|| measure_resident_bytes().unwrap_or(0));
        let room_bytes = PROCESS_LIMIT_BYTES.saturating_sub(initial_bytes) / RESIDENT_FACTOR;
        if let Some(service) = &self.0.service
            && total_bytes > room_bytes.min(limit / 2)
            && !self.0.has_cleared_caches.swap(true, Relaxed)
        {
            service.clear_caches().await;
            release_free_memory(true);
        }
        Ok(())
    }

    async fn wait_for_resize(
        &self,
        resize: impl Future<Output = Result<(), ApiError>>,
    ) -> Result<(), ApiError> {
        let Some(timeout) = self.get_wait_timeout() else { return resize.await };
        let wait_start = Instant::now();
        let result = tokio::time::timeout(timeout, resize).await;
        self.set_wait_timeout(timeout.saturating_sub(wait_start.elapsed()));
        result.map_err(|_| {
            let message = "other requests held the leader's memory for all of time_limit; try \
                           again later, or with a larger one";
            ApiError::new(ErrorCode::Conflict, message)
        })?
    }

    fn try_small_pool(&self, byte_count: usize, can_grow: bool) -> bool {
        let (allocation, limit) = (&self.0.allocation, get_request_limit());
        let mut capacity = limit / SMALL_POOL_DIVISOR;
        if can_grow && byte_count > limit / TINY_REQUEST_DIVISOR {
            capacity -= capacity / 8;
        }
        byte_count <= limit / LARGE_REQUEST_DIVISOR
            && !allocation.is_large()
            && allocation.try_resize(Pool::Small, byte_count, capacity)
    }

    /// Holds `byte_count` beyond the added demands, if that needs no wait. A later call replaces it.
    pub fn try_hold_extra_bytes(&self, byte_count: usize) -> bool {
        let total_bytes = self.0.peak_bytes.load(Relaxed) + byte_count;
        self.try_small_pool(total_bytes, false)
            || self.0.allocation.try_resize(Pool::Large, total_bytes, self.get_limit())
    }

    /// Returns the sum of the added demands.
    pub fn get_peak_bytes(&self) -> usize {
        self.0.peak_bytes.load(Relaxed)
    }

    /// Releases all but the buffer of a finished reply with `byte_count`.
    pub fn keep_only_reply(&self, byte_count: usize) {
        self.0.allocation.shrink_to(2 * byte_count);
    }

    /// Adds what the reader needs for the start or fix file `content`.
    pub async fn add_solution_file(&self, content: Bytes) -> Result<(), ApiError> {
        self.add_bytes(run_blocking(move || estimate_solution_bytes(&content)).await).await
    }

    fn get_ledger_size(&self) -> LedgerSize {
        let estimate_size = || self.0.service.as_ref().map(Service::estimate_ledger_size);
        *self.0.ledger_size.get_or_init(|| estimate_size().unwrap_or_default())
    }

    /// Returns the resident memory that the active jobs need beside the requests. They never wait for a request.
    fn estimate_job_bytes(&self) -> usize {
        let estimate_bytes =
            || self.0.service.as_ref().map_or(0, Service::estimate_active_model_bytes);
        let mut model_bytes = self.0.new_model_bytes.load(Relaxed);
        if !self.0.is_retry.load(Relaxed) {
            model_bytes += self.0.active_model_bytes.get_or_init(estimate_bytes);
        }
        (ACTIVE_MODEL_FACTOR * model_bytes)
            .min(get_process_limit_bytes() + get_request_limit() / SMALL_POOL_DIVISOR)
    }

    fn get_limit(&self) -> usize {
        self.compute_limit(self.estimate_job_bytes())
    }

    /// A small request is always possible, since it may stop or delete the jobs that fill the memory.
    fn compute_limit(&self, job_bytes: usize) -> usize {
        let (limit, ledger) = (get_request_limit(), self.get_ledger_size());
        // The other half of an address limit has room for `job_bytes`.
        let memory_bytes = (*PROCESS_LIMIT_BYTES).min(*RESIDENT_LIMIT_BYTES - job_bytes);
        let remainder = memory_bytes.saturating_sub(ledger.tree_bytes + ledger.record_bytes);
        remainder.clamp(limit / LARGE_REQUEST_DIVISOR, limit)
    }

    /// Returns what one request could add to `used_bytes` if it were alone.
    pub fn compute_room_bytes(&self, used_bytes: usize) -> usize {
        self.compute_limit(0)
            .saturating_sub(used_bytes)
            .max(get_request_limit() / LARGE_REQUEST_DIVISOR)
    }

    pub fn check_limit(&self) -> Result<(), ApiError> {
        let byte_count = self.0.required_bytes.load(Relaxed);
        if byte_count <= get_request_limit() / LARGE_REQUEST_DIVISOR
            || byte_count <= self.get_limit()
        {
            return Ok(());
        }
        let message = format!(
            "this request may need over {} MiB, which is the limit of a coordinator that can use {} MiB, \
             with {} MiB for the models and {} MiB in the trees of unfinished jobs, and {} MiB in the records \
             of all jobs; give the coordinators more memory",
            self.get_limit() >> 20,
            *PROCESS_LIMIT_BYTES >> 20,
            self.estimate_job_bytes() >> 20,
            self.get_ledger_size().tree_bytes >> 20,
            self.get_ledger_size().record_bytes >> 20
        );
        Err(ApiError::new(ErrorCode::TooLarge, message))
    }

    /// Refuses a further job, however small, once the records take half of the memory.
    pub fn check_room_for_job(&self) -> Result<(), ApiError> {
        let record_bytes = self.get_ledger_size().record_bytes;
        if record_bytes <= *PROCESS_LIMIT_BYTES / 2 {
            return Ok(());
        }
        let message = format!(
            "the records of all jobs need {} MiB, which is over half of the {} MiB that a coordinator can \
             use; remove jobs with `shunter delete`, or give the coordinators more memory",
            record_bytes >> 20,
            *PROCESS_LIMIT_BYTES >> 20
        );
        Err(ApiError::new(ErrorCode::TooLarge, message))
    }
}

fn estimate_solution_bytes(content: &[u8]) -> usize {
    // The reader reports a damaged file.
    let Ok(text) = shunter_model::decompress_stream(content) else { return 0 };
    let (mut text, mut estimate) = (BufReader::new(text.take(MAX_MEASURED_SOLUTION_BYTES)), 0);
    while let Ok(chunk @ [_, ..]) = text.fill_buf()
        && estimate <= get_request_limit()
    {
        let count_bytes = |expected| chunk.iter().filter(|&&byte| byte == expected).count();
        let (length, line_count) = (chunk.len(), count_bytes(b'\n').max(count_bytes(b'\r')));
        estimate += (BUFFER_COPY_COUNT + 2) * length + SOLUTION_LINE_BYTES * line_count;
        text.consume(length);
    }
    estimate
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn active_models_lower_the_limit_to_about_half() {
        let percent = *PROCESS_LIMIT_BYTES / 100;
        for (active_share, new_share, request_share, is_admitted) in [
            (3, 3, 74, true),
            (5, 5, 59, true),
            (5, 5, 61, false),
            (0, 28, 42, false),
            (500, 0, 40, true),
        ] {
            let memory = Reservation::default();
            memory.0.active_model_bytes.set(active_share * percent).unwrap();
            memory.set_new_model_bytes(new_share * percent);
            memory.0.required_bytes.store(request_share * percent, Relaxed);
            let shares = (active_share, new_share, request_share);
            assert_eq!(memory.check_limit().is_ok(), is_admitted, "{shares:?}");
        }
    }

    #[test]
    fn large_tree_lowers_the_limit_but_admits_a_small_request() {
        let percent = *PROCESS_LIMIT_BYTES / 100;
        for (tree_share, request_share, is_admitted) in [
            (0, 74, true),
            (0, 76, false),
            (24, 74, true),
            (50, 49, true),
            (50, 51, false),
            (100, 4, true),
        ] {
            let size = LedgerSize { tree_bytes: tree_share * percent, record_bytes: 0 };
            let memory = Reservation::default();
            memory.0.ledger_size.set(size).unwrap();
            memory.0.required_bytes.store(request_share * percent, Relaxed);
            assert_eq!(memory.check_limit().is_ok(), is_admitted, "{tree_share}, {request_share}");
        }
    }
}
