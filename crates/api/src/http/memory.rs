//! Limits the memory of a request. A failed allocation ends the process, and the client's retry
//! would then end the next leader.
//!
//! The estimates depend only on the request, so equal coordinators refuse the same requests.
//! `journal/request_exhausts_coordinator_memory.md` has the measurements behind them.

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
    byte_count: Arc<AtomicUsize>,
    exclusive: Arc<OnceCell<MutexGuard<'static, ()>>>,
}

impl Reservation {
    /// Waits if this request and another one are both large.
    pub async fn add_bytes(&self, byte_count: usize) -> Result<(), ApiError> {
        let total_bytes = self.byte_count.fetch_add(byte_count, Relaxed) + byte_count;
        self.check_limit()?;
        if total_bytes > get_request_limit() / LARGE_REQUEST_DIVISOR {
            self.exclusive.get_or_init(|| LARGE_REQUEST_LOCK.lock()).await;
        }
        Ok(())
    }

    /// Adds what the reader needs for the start or fix file `content`.
    pub async fn add_solution_file(&self, content: Bytes) -> Result<(), ApiError> {
        self.add_bytes(run_blocking(move || estimate_solution_bytes(&content)).await).await
    }

    pub fn check_limit(&self) -> Result<(), ApiError> {
        if self.byte_count.load(Relaxed) <= get_request_limit() {
            return Ok(());
        }
        let message = format!(
            "the files and penalties of this request may need over {} MiB, which is the limit of a \
             coordinator that can use {} MiB; give the coordinators more memory",
            get_request_limit() >> 20,
            *PROCESS_LIMIT_BYTES >> 20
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
