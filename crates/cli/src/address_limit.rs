//! Fits a process to `ulimit -v` and `ulimit -d`. They also count memory that is only reserved, and an
//! allocation beyond them fails.

use std::{env, os::unix::process::CommandExt, process::Command};

use rustix::process::{Resource, getrlimit};

use crate::{allocator::SYSTEM_ALLOCATOR_VARIABLE, arguments::Command as Subcommand};

/// By default, mimalloc reserves arenas of 1 GiB. An arena is never unmapped, so a large block gets a mapping of
/// its own.
const MIMALLOC_SETTINGS: [(&str, &str); 2] =
    [("MIMALLOC_ARENA_RESERVE", "32MiB"), ("MIMALLOC_ARENA_MAX_OBJECT_SIZE", "8MiB")];
/// A coordinator admits a request by the memory in use, so freed blocks must not count toward its limit. The C
/// library unmaps each block from this size on, and resizes it without a copy. Its default threshold rises.
const MMAP_THRESHOLD_SETTING: (&str, &str) = ("MALLOC_MMAP_THRESHOLD_", "131072");
/// A local solve contains a coordinator, but its search threads are slower with the C library. Above this limit,
/// the half that it leaves for reservations is several times the 100 MiB of mimalloc's free arenas.
const MAX_SOLVE_LIMIT_BYTES: u64 = 1 << 30;
/// Each further arena of the C library reserves 64 MiB. By default, each thread gets one.
const BYTES_PER_ARENA: u64 = 1 << 30;
/// A search thread and the helper of a parallel step have stacks of up to 16 MiB each. With this share for
/// each thread, they take at most a quarter of the limit.
const BYTES_PER_THREAD: u64 = 128 << 20;

fn find_address_limit() -> Option<u64> {
    [Resource::As, Resource::Data].into_iter().filter_map(|limit| getrlimit(limit).current).min()
}

/// Under a limit, executes this program again with allocators that reserve little more than they use. Their
/// first reservation precedes `main`.
pub fn limit_reservations(command: &Subcommand) {
    let Some(limit) = find_address_limit() else { return };
    let system_variable = SYSTEM_ALLOCATOR_VARIABLE.to_string_lossy();
    let uses_system_allocator = match command {
        Subcommand::Coordinator(_) => true,
        Subcommand::Solve(_) => limit <= MAX_SOLVE_LIMIT_BYTES,
        _ => false,
    };
    let (arena_count, allocator_settings) = match uses_system_allocator {
        true => (limit / BYTES_PER_ARENA, [(&*system_variable, "1"), MMAP_THRESHOLD_SETTING]),
        false => (1, MIMALLOC_SETTINGS),
    };
    let arena_count = arena_count.max(1).to_string();
    let settings = (allocator_settings.into_iter().chain([("MALLOC_ARENA_MAX", &*arena_count)]))
        .filter(|(name, _)| env::var_os(name).is_none());
    let mut arguments = env::args_os();
    if settings.clone().next().is_some()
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
