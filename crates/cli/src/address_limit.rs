//! Fits a process to `ulimit -v` and `ulimit -d`. They also count memory that is only reserved, and an
//! allocation beyond them fails.

use std::{env, os::unix::process::CommandExt, process::Command};

use rustix::process::{Resource, getrlimit};

/// By default, mimalloc reserves arenas of 1 GiB, and the C library 64 MiB for each thread. An arena is never
/// unmapped, so a large block gets a mapping of its own.
const ALLOCATOR_SETTINGS: [(&str, &str); 3] = [
    ("MIMALLOC_ARENA_RESERVE", "32MiB"),
    ("MIMALLOC_ARENA_MAX_OBJECT_SIZE", "8MiB"),
    ("MALLOC_ARENA_MAX", "1"),
];
/// A search thread and the helper of a parallel step have stacks of up to 16 MiB each. With this share for
/// each thread, they take at most a quarter of the limit.
const BYTES_PER_THREAD: u64 = 128 << 20;

fn find_address_limit() -> Option<u64> {
    [Resource::As, Resource::Data].into_iter().filter_map(|limit| getrlimit(limit).current).min()
}

/// Under a limit, executes this program again with allocators that reserve little more than they use. Their
/// first reservation precedes `main`.
pub fn limit_reservations() {
    let settings = ALLOCATOR_SETTINGS.into_iter().filter(|(name, _)| env::var_os(name).is_none());
    let mut arguments = env::args_os();
    if find_address_limit().is_some()
        && settings.clone().next().is_some()
        && let (Ok(program), Some(name)) = (env::current_exe(), arguments.next())
    {
        // After an error, the process continues with the default reservations.
        _ = Command::new(program).arg0(name).args(arguments).envs(settings).exec();
    }
}

/// Returns the resident memory that fits beside the stacks, the program and the unused reservations.
pub fn find_resident_limit() -> Option<u64> {
    find_address_limit().map(|limit| limit / 2)
}

pub fn find_max_thread_count() -> usize {
    find_address_limit().map_or(usize::MAX, |limit| (limit / BYTES_PER_THREAD).max(1) as usize)
}

pub fn limit_thread_count(thread_count: usize) -> usize {
    let max_count = find_max_thread_count();
    if max_count < thread_count {
        tracing::warn!(max_count, "`ulimit -v` or `ulimit -d` allows fewer threads");
    }
    max_count.min(thread_count)
}
