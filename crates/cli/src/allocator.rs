//! The global allocator. In a worker, a thread whose allocation does not fit waits for free memory, and then
//! until the process restarts. In a coordinator, it waits for free memory, and then fails.
//!
//! No code has an error path for an allocation, and an allocator must not unwind. Nothing here allocates.
#![allow(unsafe_code)]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    ffi::CStr,
    sync::{
        LazyLock, OnceLock,
        atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use mimalloc::MiMalloc;
use shunter_worker::ResidentMemory;
use tokio::sync::Notify;

/// If this environment variable is set, the process uses the allocator of the C library instead of mimalloc.
pub const SYSTEM_ALLOCATOR_VARIABLE: &CStr = c"SHUNTER_SYSTEM_ALLOCATOR";
/// A thread adds up its allocations to this size before it charges them.
const BATCH_BYTES: usize = 64 << 10;
/// The event loop has to end the session of an exhausted worker, so it never waits for a smaller allocation.
const EVENT_LOOP_EXEMPT_BYTES: usize = 1 << 20;
/// The resident memory also grows without a charged allocation: by stacks, code, huge pages and
/// the first use of earlier allocations. This much and this part of the limit are left for that.
const MARGIN_BYTES: u64 = 3 << 20;
const MARGIN_DIVISOR: u64 = 100;
/// Parked threads and the threads of the previous job free their memory within these retries.
const RETRY_COUNT: u32 = 150;
const RETRY_DELAY: Duration = Duration::from_millis(20);
/// Exceeds the time of a shutdown, which cannot end if the waiting thread holds a lock that it needs.
const RESTART_TIMEOUT: Duration = Duration::from_secs(8);

/// The first allocation reads it, so each block returns to the allocator that it came from.
static USES_SYSTEM_ALLOCATOR: LazyLock<bool> = LazyLock::new(|| {
    // SAFETY: The name is null-terminated, and nothing changes the environment.
    !unsafe { nix::libc::getenv(SYSTEM_ALLOCATOR_VARIABLE.as_ptr()) }.is_null()
});
/// The resident memory that allocations may reach, or 0 without a limit.
static LIMIT_BYTES: AtomicU64 = AtomicU64::new(0);
/// What may be charged before the next measurement.
static CREDIT_BYTES: AtomicI64 = AtomicI64::new(0);
/// Set only in a worker.
static RESIDENT_MEMORY: OnceLock<Option<ResidentMemory>> = OnceLock::new();
static IS_EXHAUSTED: AtomicBool = AtomicBool::new(false);
static EXHAUSTION: Notify = Notify::const_new();
static SHORTAGE: Notify = Notify::const_new();

thread_local! {
    static UNCHARGED_BYTES: Cell<usize> = const { Cell::new(0) };
    /// A smaller allocation may exceed the limit.
    static EXEMPT_BYTES: Cell<usize> = const { Cell::new(0) };
    static HAS_FAILED: Cell<bool> = const { Cell::new(false) };
}

/// Makes threads wait for memory. The calling one runs the event loop.
pub fn enable_waiting() {
    EXEMPT_BYTES.set(EVENT_LOOP_EXEMPT_BYTES);
    RESIDENT_MEMORY.get_or_init(|| ResidentMemory::open().ok());
}

pub fn set_resident_limit(limit_bytes: Option<u64>) {
    let subtract_margin =
        |bytes: u64| bytes.saturating_sub(MARGIN_BYTES + bytes / MARGIN_DIVISOR).max(1);
    LIMIT_BYTES.store(limit_bytes.map_or(0, subtract_margin), Relaxed);
    CREDIT_BYTES.store(0, Relaxed);
}

/// Returns whether a thread waits for the restart of the process.
pub fn is_exhausted() -> bool {
    IS_EXHAUSTED.load(Relaxed)
}

pub async fn wait_for_exhaustion() {
    EXHAUSTION.notified().await;
}

/// Returns when an allocation waits for free memory.
pub async fn wait_for_shortage() {
    SHORTAGE.notified().await;
}

/// Returns whether an allocation of the calling thread has failed.
pub fn has_failed() -> bool {
    HAS_FAILED.get()
}

/// Returns the free pages of the allocator to the system.
pub fn release_free_pages() {
    if !*USES_SYSTEM_ALLOCATOR {
        return mimalloc::collect(true);
    }
    #[cfg(target_env = "gnu")]
    // SAFETY: It changes no allocated block.
    unsafe {
        nix::libc::malloc_trim(0);
    }
}

#[inline]
fn charge_allocation(byte_count: usize) -> bool {
    if LIMIT_BYTES.load(Relaxed) == 0 {
        return true;
    }
    let byte_count = UNCHARGED_BYTES.get() + byte_count;
    UNCHARGED_BYTES.set(if byte_count < BATCH_BYTES { byte_count } else { 0 });
    byte_count < BATCH_BYTES
        || CREDIT_BYTES.fetch_sub(byte_count as i64, Relaxed) >= byte_count as i64
        || byte_count < EXEMPT_BYTES.get()
        || renew_credit(byte_count)
}

/// Returns whether `byte_count` fits into the limit. The credit is half of the rest, since the measurement
/// misses the allocations that are not in use yet.
#[cold]
fn renew_credit(byte_count: usize) -> bool {
    let limit_bytes = LIMIT_BYTES.load(Relaxed);
    let memory = RESIDENT_MEMORY.get().and_then(Option::as_ref).filter(|_| limit_bytes > 0);
    let Some(resident_bytes) = memory.and_then(ResidentMemory::measure_bytes) else { return true };
    let spare_bytes = limit_bytes.checked_sub(resident_bytes + byte_count as u64);
    CREDIT_BYTES.store((spare_bytes.unwrap_or(0) / 2) as i64, Relaxed);
    spare_bytes.is_some()
}

/// `allocate` takes `byte_count` bytes, and has no effect if it returns null.
#[inline]
fn allocate_within_limit(byte_count: usize, allocate: impl Fn() -> *mut u8) -> *mut u8 {
    let pointer = if charge_allocation(byte_count) { allocate() } else { std::ptr::null_mut() };
    if pointer.is_null() { retry_allocation(byte_count, &allocate) } else { pointer }
}

#[cold]
fn retry_allocation(byte_count: usize, allocate: &dyn Fn() -> *mut u8) -> *mut u8 {
    // The budgets of a coordinator are independent, so their peaks can coincide for a moment.
    if may_wait(byte_count) || *USES_SYSTEM_ALLOCATOR {
        for _ in 0..RETRY_COUNT {
            SHORTAGE.notify_one();
            release_free_pages();
            if renew_credit(byte_count)
                && let pointer = allocate()
                && !pointer.is_null()
            {
                return pointer;
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }
    record_failure(byte_count);
    std::ptr::null_mut()
}

fn may_wait(byte_count: usize) -> bool {
    RESIDENT_MEMORY.get().is_some() && byte_count >= EXEMPT_BYTES.get()
}

/// Records that the calling thread did not get `byte_count` bytes. In a worker, it first waits for the restart.
pub fn record_failure(byte_count: usize) {
    if may_wait(byte_count) {
        IS_EXHAUSTED.store(true, Relaxed);
        EXHAUSTION.notify_one();
        // The event loop would wait for itself. The report of the failure must not wait again.
        if EXEMPT_BYTES.replace(usize::MAX) == 0 {
            std::thread::sleep(RESTART_TIMEOUT);
        }
    }
    HAS_FAILED.set(true);
}

/// Calls a method of the selected allocator, without dynamic dispatch.
macro_rules! call_allocator {
    ($method:ident $arguments:tt) => {
        if *USES_SYSTEM_ALLOCATOR { System.$method $arguments } else { MiMalloc.$method $arguments }
    };
}

pub struct LimitedAllocator;

// SAFETY: Each method passes its arguments to the selected allocator, and returns a result of that or null. A failed
// `realloc` leaves the block unchanged, so it can be repeated.
unsafe impl GlobalAlloc for LimitedAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller keeps the same contract.
        allocate_within_limit(layout.size(), move || unsafe { call_allocator!(alloc(layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller keeps the same contract.
        allocate_within_limit(layout.size(), move || unsafe {
            call_allocator!(alloc_zeroed(layout))
        })
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: The caller keeps the same contract.
        allocate_within_limit(size, move || unsafe {
            call_allocator!(realloc(pointer, layout, size))
        })
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: The caller keeps the same contract.
        unsafe { call_allocator!(dealloc(pointer, layout)) }
    }
}
