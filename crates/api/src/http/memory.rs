//! Limits the memory of a request. A failed allocation ends the process, and the client's retry
//! would then end the next leader.
//!
//! The limit depends on the coordinator and its open trees, so a refusal is committed under its request id.
//! `journal/request_exhausts_coordinator_memory.md` has the measurements behind the estimates.

use std::{
    io::{BufRead, BufReader, Read},
    sync::{
        Arc, LazyLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use flate2::bufread::MultiGzDecoder;
use rustix::process::{Resource, getrlimit};
use shunter_client::{ApiError, ErrorCode};
use shunter_transport::run_blocking;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::sync::{Mutex, MutexGuard, OnceCell};

use crate::Service;

/// A growing buffer doubles, and holds both allocations meanwhile.
pub const BUFFER_COPY_COUNT: usize = 3;
const SOLUTION_LINE_BYTES: usize = 160;
/// Bounds the time of an estimate. The reader refuses this size below 8 million rows and columns.
const MAX_MEASURED_SOLUTION_BYTES: u64 = 4 << 30;
/// Requests above this fraction of the limit run one at a time.
const LARGE_REQUEST_DIVISOR: usize = 16;

static PROCESS_LIMIT_BYTES: LazyLock<usize> = LazyLock::new(|| {
    // These limits also count the address space that the allocator reserves and does not use.
    let limits =
        [Resource::Data, Resource::As].map(|resource| Some(getrlimit(resource).current? / 2));
    let limit = limits.into_iter().chain([find_memory_limit()]).flatten().min();
    limit.map_or(usize::MAX, |bytes| bytes as usize)
});
static LARGE_REQUEST_LOCK: Mutex<()> = Mutex::const_new(());

/// Returns the memory limit of this process's cgroup, or else the memory of the machine.
pub fn find_memory_limit() -> Option<u64> {
    let (mut system, pid) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    system.refresh_memory();
    let (processes, details) = (ProcessesToUpdate::Some(&[pid]), ProcessRefreshKind::nothing());
    system.refresh_processes_specifics(processes, false, details);
    let cgroup = system.process(pid)?.cgroup_limits();
    Some(cgroup.map_or(system.total_memory(), |limits| limits.total_memory))
}

fn get_request_limit() -> usize {
    *PROCESS_LIMIT_BYTES / 4 * 3
}

/// The memory that one request may need. Its handler holds a clone until it replies.
#[derive(Clone, Default)]
pub struct Reservation {
    service: Option<Service>,
    tree_bytes: usize,
    byte_count: Arc<AtomicUsize>,
    exclusive: Arc<OnceCell<MutexGuard<'static, ()>>>,
}

impl Reservation {
    pub fn new(service: &Service) -> Self {
        let tree_bytes = service.estimate_tree_bytes();
        Self { service: Some(service.clone()), tree_bytes, ..Self::default() }
    }

    /// Waits if this request and another one are both large.
    pub async fn add_bytes(&self, byte_count: usize) -> Result<(), ApiError> {
        let total_bytes = self.byte_count.fetch_add(byte_count, Relaxed) + byte_count;
        self.check_limit()?;
        if total_bytes > get_request_limit() / LARGE_REQUEST_DIVISOR {
            self.exclusive.get_or_init(|| LARGE_REQUEST_LOCK.lock()).await;
        }
        let threshold = self.get_limit() / 2;
        if let Some(service) = &self.service
            && (total_bytes - byte_count..total_bytes).contains(&threshold)
        {
            service.clear_caches().await;
        }
        Ok(())
    }

    /// Adds what the reader needs for the start or fix file `content`.
    pub async fn add_solution_file(&self, content: Bytes) -> Result<(), ApiError> {
        self.add_bytes(run_blocking(move || estimate_solution_bytes(&content)).await).await
    }

    /// A small request is always possible, since it may stop the job of a large tree.
    fn get_limit(&self) -> usize {
        let (limit, remainder) =
            (get_request_limit(), PROCESS_LIMIT_BYTES.saturating_sub(self.tree_bytes));
        remainder.clamp(limit / LARGE_REQUEST_DIVISOR, limit)
    }

    pub fn check_limit(&self) -> Result<(), ApiError> {
        if self.byte_count.load(Relaxed) <= self.get_limit() {
            return Ok(());
        }
        let message = format!(
            "the files and penalties of this request may need over {} MiB, which is the limit of a \
             coordinator that can use {} MiB, with {} MiB in the trees of unfinished jobs; give the \
             coordinators more memory",
            self.get_limit() >> 20,
            *PROCESS_LIMIT_BYTES >> 20,
            self.tree_bytes >> 20
        );
        Err(ApiError::new(ErrorCode::TooLarge, message))
    }
}

fn estimate_solution_bytes(content: &[u8]) -> usize {
    let decoder = MultiGzDecoder::new(content);
    let mut text: Box<dyn BufRead> = match decoder.header() {
        Some(_) => Box::new(BufReader::new(decoder.take(MAX_MEASURED_SOLUTION_BYTES))),
        None => Box::new(content),
    };
    let mut estimate = 0;
    // The reader reports a damaged file.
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
            let memory = Reservation { tree_bytes: tree_share * percent, ..Reservation::default() };
            memory.byte_count.store(request_share * percent, Relaxed);
            assert_eq!(memory.check_limit().is_ok(), is_admitted, "{tree_share}, {request_share}");
        }
    }
}
