//! Fits a process to `ulimit -v` and `ulimit -d`. They also count memory that is only reserved, and an
//! allocation beyond them aborts the process.
#![allow(unsafe_code)]

use rustix::process::{Resource, getrlimit};

/// The default is 1 GiB.
const ARENA_KIB: std::ffi::c_long = 32 << 10;
/// A search thread and the helper of a parallel step have stacks of up to 16 MiB each. With this share for
/// each thread, they take at most a quarter of the limit.
const BYTES_PER_THREAD: u64 = 128 << 20;

fn find_address_limit() -> Option<u64> {
    [Resource::As, Resource::Data].into_iter().filter_map(|limit| getrlimit(limit).current).min()
}

/// Makes the allocators reserve little more than they use. Call it before the first thread starts.
pub fn limit_reservations() {
    if find_address_limit().is_some() {
        mimalloc::option_set(mimalloc::sys::mi_option_arena_reserve, ARENA_KIB);
        // The C library would reserve 64 MiB for each thread.
        #[cfg(target_env = "gnu")]
        // SAFETY: The call takes no pointer, and no other thread exists.
        unsafe {
            nix::libc::mallopt(nix::libc::M_ARENA_MAX, 1);
        }
    }
}

/// Returns the resident memory that fits beside the stacks, the program and the unused reservations.
pub fn find_resident_limit() -> Option<u64> {
    find_address_limit().map(|limit| limit / 2)
}

pub fn limit_thread_count(thread_count: usize) -> usize {
    let max_count =
        find_address_limit().map_or(u64::MAX, |limit| (limit / BYTES_PER_THREAD).max(1));
    if max_count < thread_count as u64 {
        tracing::warn!(max_count, "`ulimit -v` or `ulimit -d` allows fewer threads");
    }
    max_count.min(thread_count as u64) as usize
}
