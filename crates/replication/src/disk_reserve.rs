//! Space that a data directory sets aside, so that its replica can start after the disk has filled.
//!
//! The blocks lie beyond the end of an empty file, so a backup does not copy them. They never become free
//! space that another process could take: a write draws only what it needs, and the rest returns at once.

use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate, statvfs};

use crate::blob_store::SNAPSHOT_COPY_FILE_NAME;
use crate::log_format::LOG_FILE_NAME;

const RESERVE_FILE_NAME: &str = "space-reserve";
/// For the votes, admissions and entries until a `delete` has freed space.
const MARGIN_BYTES: u64 = 768 << 10;
const STEP_BYTES: u64 = 256 << 10;
/// An open reserve leaves less than this free, so that most small writes need no resize.
const OPEN_STEP_BYTES: u64 = 32 << 10;

/// Excludes a query of the free space while a resize has truncated the reserve.
static RESIZE_LOCK: Mutex<()> = Mutex::new(());

/// Returns the space for rewriting the log at a start, and for the next snapshot.
fn compute_required_bytes(directory: &Path) -> u64 {
    let get_length = |name| fs::metadata(directory.join(name)).map_or(0, |file| file.len());
    (get_length(LOG_FILE_NAME) + get_length(SNAPSHOT_COPY_FILE_NAME) + MARGIN_BYTES)
        .next_multiple_of(STEP_BYTES)
}

pub(crate) fn get_reserved_bytes(directory: &Path) -> Option<u64> {
    Some(fs::metadata(directory.join(RESERVE_FILE_NAME)).ok()?.blocks() * 512)
}

pub(crate) fn get_free_bytes(directory: &Path) -> io::Result<u64> {
    let _guard = RESIZE_LOCK.lock();
    query_free_bytes(directory)
}

fn query_free_bytes(directory: &Path) -> io::Result<u64> {
    let usage = statvfs(directory)?;
    if usage.f_blocks == 0 {
        return Err(io::Error::other("the file system reports no size"));
    }
    let is_root = rustix::process::geteuid().is_root();
    let block_count = if is_root { usage.f_bfree } else { usage.f_bavail };
    Ok(block_count.saturating_mul(usage.f_frsize))
}

/// Returns whether the disk can hold the reserve, and as much again for the replica's own use.
fn has_enough_space(directory: &Path) -> io::Result<bool> {
    let missing_bytes = (2 * compute_required_bytes(directory))
        .saturating_sub(get_reserved_bytes(directory).unwrap_or(0));
    Ok(get_free_bytes(directory)? >= missing_bytes)
}

/// A disk that never had the space for a reserve does not count as full.
pub(crate) fn is_full(directory: &Path) -> io::Result<bool> {
    Ok(get_reserved_bytes(directory).is_some() && !has_enough_space(directory)?)
}

/// Sets the reserve to `byte_count` bytes. The caller holds [`RESIZE_LOCK`].
fn resize_reserve(directory: &Path, byte_count: u64) -> io::Result<()> {
    // ext4 cannot punch a hole beyond the end of a file.
    let file = (OpenOptions::new().write(true).create(true).mode(0o600))
        .truncate(get_reserved_bytes(directory) > Some(byte_count))
        .open(directory.join(RESERVE_FILE_NAME))?;
    if byte_count > 0 {
        fallocate(file, FallocateFlags::KEEP_SIZE, 0, byte_count)?;
    }
    Ok(())
}

/// Returns as much of the required size as the disk has, in whole steps. The caller holds [`RESIZE_LOCK`].
fn compute_available_bytes(directory: &Path) -> io::Result<u64> {
    let available_bytes = get_reserved_bytes(directory).unwrap_or(0) + query_free_bytes(directory)?;
    Ok(compute_required_bytes(directory).min(available_bytes / OPEN_STEP_BYTES * OPEN_STEP_BYTES))
}

#[derive(Default)]
pub(crate) struct Reserve {
    /// Whether writes may draw from it.
    is_open: AtomicBool,
}

impl Reserve {
    /// Brings the reserve to its size. An open one takes what the disk has.
    pub fn update_size(&self, directory: &Path, is_open: bool) -> io::Result<()> {
        self.is_open.store(is_open, Relaxed);
        let required_bytes = compute_required_bytes(directory);
        let is_current = match get_reserved_bytes(directory) {
            Some(bytes) => (required_bytes..required_bytes + STEP_BYTES).contains(&bytes),
            None => !has_enough_space(directory)?,
        };
        if is_current {
            return Ok(());
        }
        let _guard = RESIZE_LOCK.lock();
        let byte_count = if is_open { compute_available_bytes(directory)? } else { required_bytes };
        resize_reserve(directory, byte_count)
    }

    /// Runs `write`, and repeats it with the space of an open reserve if the disk or the quota is full.
    pub fn run_write<T>(
        &self,
        directory: &Path,
        mut write: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        match write() {
            Err(error)
                if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
                    && self.is_open.load(Relaxed) =>
            {
                let _guard = RESIZE_LOCK.lock();
                resize_reserve(directory, 0)?;
                let result = write();
                // The next update repeats this.
                _ = compute_available_bytes(directory)
                    .and_then(|byte_count| resize_reserve(directory, byte_count));
                result
            }
            result => result,
        }
    }
}
