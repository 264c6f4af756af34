//! Space that a data directory sets aside, so that its replica can start after the disk has filled.
//!
//! The blocks lie beyond the end of an empty file, so a backup does not copy them.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate, statvfs};

use crate::blob_store::SNAPSHOT_COPY_FILE_NAME;
use crate::log_format::LOG_FILE_NAME;

const RESERVE_FILE_NAME: &str = "space-reserve";
/// For the votes, admissions and entries until a `delete` has freed space.
const MARGIN_BYTES: u64 = 768 << 10;
const STEP_BYTES: u64 = 256 << 10;

/// Excludes a query of the free space while a resize has truncated the reserve.
static RESIZE_LOCK: Mutex<()> = Mutex::new(());

/// Returns the space for rewriting the log at a start, and for the next snapshot.
fn compute_required_bytes(directory: &Path) -> u64 {
    let get_length = |name| fs::metadata(directory.join(name)).map_or(0, |file| file.len());
    (get_length(LOG_FILE_NAME) + get_length(SNAPSHOT_COPY_FILE_NAME) + MARGIN_BYTES)
        .next_multiple_of(STEP_BYTES)
}

fn get_reserved_bytes(directory: &Path) -> Option<u64> {
    Some(fs::metadata(directory.join(RESERVE_FILE_NAME)).ok()?.blocks() * 512)
}

pub(crate) fn get_free_bytes(directory: &Path) -> io::Result<u64> {
    let _guard = RESIZE_LOCK.lock();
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

pub(crate) fn update_reserve(directory: &Path, is_released: bool) -> io::Result<()> {
    let reserved_bytes = get_reserved_bytes(directory);
    let target_bytes = if is_released { 0 } else { compute_required_bytes(directory) };
    let is_current = match reserved_bytes {
        Some(bytes) => (target_bytes..target_bytes + STEP_BYTES).contains(&bytes),
        None => is_released || !has_enough_space(directory)?,
    };
    if is_current {
        return Ok(());
    }
    let _guard = RESIZE_LOCK.lock();
    let file = (OpenOptions::new().write(true).create(true).mode(0o600))
        .truncate(reserved_bytes > Some(target_bytes))
        .open(directory.join(RESERVE_FILE_NAME))?;
    if target_bytes > 0 {
        fallocate(file, FallocateFlags::KEEP_SIZE, 0, target_bytes)?;
    }
    Ok(())
}
