//! Space that a data directory sets aside, so that its replica can start after the disk has filled.
//!
//! The blocks lie beyond the end of an empty file, so a backup does not copy them. They never become free
//! space that another process could take: a write draws only what it needs, and the rest returns at once.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, FallocateFlags, OFlags, StatVfs, fallocate, fstatvfs, statat};

use crate::disk::open_file;
use crate::log_format::LOG_FILE_NAME;

const RESERVE_FILE_NAME: &str = "space-reserve";
/// For the votes, admissions and entries until a `delete` has freed space.
const MARGIN_BYTES: u64 = 768 << 10;
const STEP_BYTES: u64 = 256 << 10;
/// An open reserve leaves less than this free, so that most small writes need no resize.
const OPEN_STEP_BYTES: u64 = 32 << 10;

/// Excludes a query of the free space while a resize has truncated the reserve.
static RESIZE_LOCK: Mutex<()> = Mutex::new(());

pub(crate) fn get_reserved_bytes(directory: &File) -> Option<u64> {
    Some(statat(directory, RESERVE_FILE_NAME, AtFlags::empty()).ok()?.st_blocks as u64 * 512)
}

/// Returns the space that every user can take. Root cannot tell how much more it has: ext4 counts the
/// blocks for its own metadata among the free ones.
pub(crate) fn get_free_bytes(directory: &File) -> io::Result<u64> {
    let _guard = RESIZE_LOCK.lock();
    query_usage(directory).map(|usage| usage.f_bavail.saturating_mul(usage.f_frsize))
}

fn query_usage(directory: &File) -> io::Result<StatVfs> {
    let usage = fstatvfs(directory)?;
    if usage.f_blocks == 0 {
        return Err(io::Error::other("the file system reports no size"));
    }
    Ok(usage)
}

/// Returns whether the disk can hold the reserve, and as much again for the replica's own use.
fn has_enough_space(directory: &File, required_bytes: u64) -> io::Result<bool> {
    let missing_bytes =
        (2 * required_bytes).saturating_sub(get_reserved_bytes(directory).unwrap_or(0));
    Ok(get_free_bytes(directory)? >= missing_bytes)
}

/// Sets the reserve to `byte_count` bytes. The caller holds [`RESIZE_LOCK`].
fn resize_reserve(directory: &File, byte_count: u64) -> io::Result<()> {
    // ext4 cannot punch a hole beyond the end of a file.
    let mut flags = OFlags::WRONLY | OFlags::CREATE;
    flags.set(OFlags::TRUNC, get_reserved_bytes(directory) > Some(byte_count));
    let file = open_file(directory, RESERVE_FILE_NAME, flags)?;
    if byte_count > 0 {
        fallocate(file, FallocateFlags::KEEP_SIZE, 0, byte_count)?;
    }
    Ok(())
}

/// Gives the reserve as much of `required_bytes` as the disk has, in whole steps. The caller holds
/// [`RESIZE_LOCK`].
fn fill_reserve(directory: &File, required_bytes: u64) -> io::Result<()> {
    let usage = query_usage(directory)?;
    let is_root = rustix::process::geteuid().is_root();
    let block_count = if is_root { usage.f_bfree } else { usage.f_bavail };
    let available_bytes =
        get_reserved_bytes(directory).unwrap_or(0) + block_count.saturating_mul(usage.f_frsize);
    let max_bytes = required_bytes.min(available_bytes);
    // XFS needs some of the free blocks for the operation itself, and otherwise allocates nothing.
    let mut omitted_bytes = 0;
    loop {
        let byte_count =
            max_bytes.saturating_sub(omitted_bytes) / OPEN_STEP_BYTES * OPEN_STEP_BYTES;
        match resize_reserve(directory, byte_count) {
            Err(error) if is_lack_of_space(&error) && byte_count > 0 => {
                omitted_bytes = OPEN_STEP_BYTES.max(2 * omitted_bytes);
                if get_reserved_bytes(directory) >= Some(max_bytes.saturating_sub(omitted_bytes)) {
                    return Ok(());
                }
            }
            result => return result,
        }
    }
}

fn is_lack_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

#[derive(Default)]
pub(crate) struct Reserve {
    /// Whether writes may draw from it.
    is_open: AtomicBool,
    snapshot_bytes: AtomicU64,
}

impl Reserve {
    pub fn set_snapshot_bytes(&self, byte_count: u64) {
        self.snapshot_bytes.store(byte_count, Relaxed);
    }

    /// Returns the space for rewriting the log at a start, and for the next snapshot. The record of a
    /// small job is larger than its entries, so the margin grows with the log.
    fn compute_required_bytes(&self, directory: &File) -> u64 {
        let log_bytes = statat(directory, LOG_FILE_NAME, AtFlags::empty())
            .map_or(0, |status| status.st_size as u64);
        (log_bytes + self.snapshot_bytes.load(Relaxed) + MARGIN_BYTES.max(log_bytes))
            .next_multiple_of(STEP_BYTES)
    }

    /// A disk that never had the space for a reserve does not count as full.
    pub fn is_full(&self, directory: &File) -> io::Result<bool> {
        Ok(get_reserved_bytes(directory).is_some()
            && !has_enough_space(directory, self.compute_required_bytes(directory))?)
    }

    /// Brings the reserve to its size. An open one takes what the disk has.
    pub fn update_size(&self, directory: &File, is_open: bool) -> io::Result<()> {
        self.is_open.store(is_open, Relaxed);
        let required_bytes = self.compute_required_bytes(directory);
        let is_current = match get_reserved_bytes(directory) {
            Some(bytes) => (required_bytes..required_bytes + STEP_BYTES).contains(&bytes),
            None => !has_enough_space(directory, required_bytes)?,
        };
        if is_current {
            return Ok(());
        }
        let _guard = RESIZE_LOCK.lock();
        if is_open {
            fill_reserve(directory, required_bytes)
        } else {
            resize_reserve(directory, required_bytes)
        }
    }

    /// Runs `write`, and repeats it with the space of an open reserve if the disk or the quota is full.
    pub fn run_write<T>(
        &self,
        directory: &File,
        mut write: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        match write() {
            Err(error) if is_lack_of_space(&error) && self.is_open.load(Relaxed) => {
                let _guard = RESIZE_LOCK.lock();
                resize_reserve(directory, 0)?;
                let result = write();
                // The next update repeats this.
                _ = fill_reserve(directory, self.compute_required_bytes(directory));
                result
            }
            result => result,
        }
    }
}
