//! One copy of a blob in memory for all worker processes of a cache directory.
//!
//! The copy is a sealed memfd: the kernel refuses every change to it, so its hash is checked only once,
//! after the seals. Each process that holds one announces its descriptor by the name of an empty file.
#![allow(unsafe_code)]

use std::{
    fs::{self, File},
    io::{self, Write},
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use bytes::Bytes;
use memmap2::{Mmap, MmapOptions};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, fcntl_get_seals, memfd_create};
use shunter_ledger::BlobHash;
use tempfile::{NamedTempFile, TempPath};

const MARKER_PREFIX: &str = ".shunter-shared-";
const SEALS: SealFlags = SealFlags::WRITE.union(SealFlags::SHRINK).union(SealFlags::GROW);
const MAX_MEMFD_NAME_BYTES: usize = 249;
/// A paused process can keep the lock. Continuing without it costs at most one more copy.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);

struct SharedBlob {
    marker: Option<TempPath>,
    _file: File,
    mapping: Mmap,
}

impl Drop for SharedBlob {
    /// The removal of the marker must not block the event loop if its disk stalls.
    fn drop(&mut self) {
        let marker = self.marker.take();
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn_blocking(move || drop(marker));
        }
    }
}

impl AsRef<[u8]> for SharedBlob {
    fn as_ref(&self) -> &[u8] {
        &self.mapping
    }
}

/// Returns the copy of the blob `hash` that a process of `directory` holds.
pub(crate) fn find_shared_blob(directory: &Path, hash: BlobHash) -> Option<Bytes> {
    let hash_text = hash.to_string();
    iter_markers(directory).find_map(|marker| {
        let (path, _) = resolve_marker(&marker).filter(|(_, name)| name.contains(&hash_text))?;
        let blob = map_sealed_file(directory, File::open(path).ok()?).ok()?;
        (BlobHash::hash_bytes(&blob) == hash).then_some(blob)
    })
}

/// Returns the shared copy of `blob`, whose hash is `hash`. It creates one if there is none.
pub(crate) fn share_blob(directory: &Path, hash: BlobHash, blob: &[u8]) -> io::Result<Bytes> {
    let (lock, deadline) = (File::open(directory)?, Instant::now() + LOCK_TIMEOUT);
    loop {
        let is_busy = matches!(lock.try_lock(), Err(fs::TryLockError::WouldBlock));
        if let Some(blob) = find_shared_blob(directory, hash) {
            return Ok(blob);
        } else if !is_busy || Instant::now() >= deadline {
            break;
        }
        std::thread::sleep(LOCK_POLL_INTERVAL);
    }
    let name = directory.join(hash.to_string()).into_os_string().into_encoded_bytes();
    let name = &name[name.len().saturating_sub(MAX_MEMFD_NAME_BYTES)..];
    let mut file = File::from(memfd_create(name, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
    file.write_all(blob)?;
    fcntl_add_seals(&file, SEALS)?;
    map_sealed_file(directory, file)
}

/// Returns the names of the copies that the processes of `directory` hold. Each contains its hash.
pub(crate) fn list_shared_names(directory: &Path) -> Vec<String> {
    iter_markers(directory).filter_map(|marker| Some(resolve_marker(&marker)?.1)).collect()
}

/// Removes the markers of killed processes.
pub(crate) fn remove_stale_markers(directory: &Path) {
    let stale_markers = iter_markers(directory).filter(|marker| resolve_marker(marker).is_none());
    // Another worker may remove the same marker first.
    stale_markers.for_each(|marker| _ = fs::remove_file(marker));
}

fn iter_markers(directory: &Path) -> impl Iterator<Item = PathBuf> {
    (fs::read_dir(directory).into_iter().flatten().flatten())
        .filter(|entry| entry.file_name().as_encoded_bytes().starts_with(MARKER_PREFIX.as_bytes()))
        .map(|entry| entry.path())
}

fn create_marker(directory: &Path, file: &File) -> io::Result<TempPath> {
    let prefix = format!("{MARKER_PREFIX}{}-{}-", std::process::id(), file.as_raw_fd());
    Ok(NamedTempFile::with_prefix_in(prefix, directory)?.into_temp_path())
}

/// Returns the path and the name of the announced descriptor if it is a memfd. After a kill, the ids
/// may belong to any other file.
fn resolve_marker(marker: &Path) -> Option<(String, String)> {
    let mut ids = marker.file_name()?.to_str()?.strip_prefix(MARKER_PREFIX)?.split('-');
    let path = format!("/proc/{}/fd/{}", ids.next()?, ids.next()?);
    let name = fs::read_link(&path).ok()?.to_string_lossy().strip_prefix("/memfd:")?.to_owned();
    Some((path, name))
}

fn map_sealed_file(directory: &Path, file: File) -> io::Result<Bytes> {
    if !fcntl_get_seals(&file)?.contains(SEALS) {
        return Err(io::Error::other("the memfd is not sealed"));
    }
    // SAFETY: Seals cannot be removed, and these forbid every write and every change of the size.
    let mapping = unsafe { MmapOptions::new().map_copy_read_only(&file) }?;
    Ok(Bytes::from_owner(SharedBlob {
        marker: Some(create_marker(directory, &file)?),
        _file: file,
        mapping,
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_outlives_its_creator_and_ends_with_its_last_holder() {
        let (directory, hash) = (tempfile::tempdir().unwrap(), BlobHash::hash_bytes(b"model"));
        let first = share_blob(directory.path(), hash, b"model").unwrap();
        let second = find_shared_blob(directory.path(), hash).unwrap();
        drop(first);
        assert_eq!(find_shared_blob(directory.path(), hash).unwrap(), &b"model"[..]);
        drop(second);
        assert_eq!(iter_markers(directory.path()).count(), 0);
    }

    #[test]
    fn shared_copy_cannot_be_changed() {
        let (directory, hash) = (tempfile::tempdir().unwrap(), BlobHash::hash_bytes(b"model"));
        let blob = share_blob(directory.path(), hash, b"model").unwrap();
        let marker = iter_markers(directory.path()).next().unwrap();
        let mut file =
            File::options().write(true).open(resolve_marker(&marker).unwrap().0).unwrap();
        assert!(file.write_all(b"y").is_err() && file.set_len(1).is_err());
        assert_eq!(blob, &b"model"[..]);
    }

    #[test]
    fn unsealed_or_different_copy_is_not_used_and_its_stale_marker_is_removed() {
        let (directory, hash) = (tempfile::tempdir().unwrap(), BlobHash::hash_bytes(b"model"));
        for (contents, seals) in [(b"model", SealFlags::SHRINK), (b"yodel", SEALS)] {
            let mut file =
                File::from(memfd_create(hash.to_string(), MemfdFlags::ALLOW_SEALING).unwrap());
            file.write_all(contents).unwrap();
            fcntl_add_seals(&file, seals).unwrap();
            let _marker = create_marker(directory.path(), &file).unwrap();
            assert_eq!(find_shared_blob(directory.path(), hash), None);
        }
        File::create(directory.path().join(format!("{MARKER_PREFIX}0-3-"))).unwrap();
        remove_stale_markers(directory.path());
        assert_eq!(iter_markers(directory.path()).count(), 0);
    }

    #[test]
    fn holder_of_the_lock_does_not_block_others_for_ever() {
        let (directory, hash) = (tempfile::tempdir().unwrap(), BlobHash::hash_bytes(b"model"));
        let lock = File::open(directory.path()).unwrap();
        lock.lock().unwrap();
        assert_eq!(share_blob(directory.path(), hash, b"model").unwrap(), &b"model"[..]);
    }
}
