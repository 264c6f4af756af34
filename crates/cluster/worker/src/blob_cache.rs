//! A directory of blobs that the workers of one machine share.
//!
//! Nothing is synced: a damaged file fails its hash check, and is fetched again. A worker uses a copy
//! of the bytes that it has checked, since a mapping would follow later damage to the file.

use std::{
    cmp::Reverse,
    fs,
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    time::SystemTime,
};

use bytes::Bytes;
use shunter_ledger::BlobHash;
use tempfile::NamedTempFile;

use crate::shared_blobs::{find_shared_blob, list_shared_names, remove_stale_markers, share_blob};

const RETAINED_BLOB_COUNT: usize = 16;
/// Sharing a smaller blob saves less than its file costs.
pub(crate) const MIN_CACHED_BYTES: usize = 64 << 10;
/// The modification time that marks a file with [`Retention::Short`].
const SHORT_RETENTION_TIME: SystemTime = SystemTime::UNIX_EPOCH;
const BLOB_EXTENSION: &str = "blob";
const ID_FILE_NAME: &str = "cache-id";
/// Only files with this prefix are removed as partial, since the directory may hold files of others.
const PARTIAL_PREFIX: &str = ".shunter-partial-";

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Retention {
    Normal,
    /// The blob is removed by the first eviction at which no process uses it.
    Short,
}

#[derive(Clone)]
pub(crate) struct BlobCache {
    directory: PathBuf,
    /// Random, and stored in the directory.
    pub id: u64,
}

impl BlobCache {
    /// Uses `new_id` unless the directory has an id already. A full disk is no error.
    pub fn open(directory: &Path, new_id: u64) -> io::Result<Self> {
        match prepare_directory(directory, new_id) {
            Err(error) if is_out_of_space(&error) => {
                tracing::warn!(%error, "cannot write to the cache directory");
            }
            result => result?,
        }
        let id_bytes = fs::read(directory.join(ID_FILE_NAME)).unwrap_or_default();
        let id = id_bytes.try_into().map_or(new_id, u64::from_le_bytes);
        Ok(Self { directory: directory.to_owned(), id })
    }

    pub fn read_blob_length(&self, hash: BlobHash) -> Option<u64> {
        Some(fs::metadata(self.get_path(hash)).ok()?.len())
    }

    pub fn load_blob(&self, hash: BlobHash) -> Option<Bytes> {
        find_shared_blob(&self.directory, hash).or_else(|| {
            let blob = fs::read(self.get_path(hash)).ok()?;
            (BlobHash::hash_bytes(&blob) == hash).then(|| self.share_memory(hash, blob.into()))
        })
    }

    /// Returns `blob` in memory that the other workers of the directory use too, if that is possible.
    pub fn share_memory(&self, hash: BlobHash, blob: Bytes) -> Bytes {
        if blob.len() < MIN_CACHED_BYTES {
            return blob;
        }
        share_blob(&self.directory, hash, &blob).unwrap_or_else(|error| {
            tracing::warn!(%hash, %error, "cannot share the memory of a blob");
            blob
        })
    }

    /// Also evicts the oldest unused files, and all of those if the disk is full. `used_hashes` and the
    /// shared blobs of all processes are in use.
    pub fn store_blob(
        &self,
        hash: BlobHash,
        blob: &[u8],
        retention: Retention,
        used_hashes: &[BlobHash],
    ) -> io::Result<()> {
        let file = match write_temporary_file(&self.directory, blob) {
            Err(error) if is_out_of_space(&error) => {
                self.evict_blobs(used_hashes, 0)?;
                write_temporary_file(&self.directory, blob)?
            }
            result => result?,
        };
        if retention == Retention::Short {
            file.as_file().set_modified(SHORT_RETENTION_TIME)?;
        }
        file.persist(self.get_path(hash))?;
        // The new file counts although it is in use, since no eviction follows the end of its job.
        let retained_count = RETAINED_BLOB_COUNT - usize::from(retention == Retention::Normal);
        self.evict_blobs(&[used_hashes, &[hash]].concat(), retained_count)
    }

    fn evict_blobs(&self, used_hashes: &[BlobHash], retained_count: usize) -> io::Result<()> {
        remove_partial_files(&self.directory)?;
        let used_paths: Vec<_> = used_hashes.iter().map(|&hash| self.get_path(hash)).collect();
        let shared_names = list_shared_names(&self.directory);
        let is_shared = |path: &Path| {
            let stem = path.file_stem().unwrap_or_default().to_string_lossy();
            shared_names.iter().any(|name| name.contains(&*stem))
        };
        let mut blobs: Vec<_> = fs::read_dir(&self.directory)?
            .filter_map(|entry| Some(entry.ok()?.path()))
            .filter(|path| path.extension().is_some_and(|extension| extension == BLOB_EXTENSION))
            .filter(|path| path.file_stem().is_some_and(|stem| stem.len() == 64))
            .filter(|path| !used_paths.contains(path) && !is_shared(path))
            .filter_map(|path| Some((Reverse(path.metadata().ok()?.modified().ok()?), path)))
            .collect();
        blobs.sort();
        let normal_count = blobs.partition_point(|(time, _)| time.0 > SHORT_RETENTION_TIME);
        // Another worker may remove the same file first.
        blobs
            .iter()
            .skip(retained_count.min(normal_count))
            .for_each(|(_, path)| _ = fs::remove_file(path));
        Ok(())
    }

    fn get_path(&self, hash: BlobHash) -> PathBuf {
        self.directory.join(format!("{hash}.{BLOB_EXTENSION}"))
    }
}

fn is_out_of_space(error: &io::Error) -> bool {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge)
}

fn prepare_directory(directory: &Path, new_id: u64) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    remove_partial_files(directory)?;
    let file = write_temporary_file(directory, &new_id.to_le_bytes())?;
    match file.persist_noclobber(directory.join(ID_FILE_NAME)) {
        Err(error) if error.error.kind() != io::ErrorKind::AlreadyExists => Err(error.error),
        _ => Ok(()),
    }
}

/// The file is locked until it is closed, which a killed process does too.
fn write_temporary_file(directory: &Path, contents: &[u8]) -> io::Result<NamedTempFile> {
    loop {
        let mut file = NamedTempFile::with_prefix_in(PARTIAL_PREFIX, directory)?;
        // Where the file system has no locks, `remove_partial_files` gets none either.
        _ = file.as_file().lock();
        // Another worker may have removed the file before it was locked.
        if file.path().exists() {
            file.write_all(contents)?;
            return Ok(file);
        }
    }
}

/// Removes the files whose writer was killed.
fn remove_partial_files(directory: &Path) -> io::Result<()> {
    remove_stale_markers(directory);
    for entry in fs::read_dir(directory)?.flatten() {
        if entry.file_name().as_encoded_bytes().starts_with(PARTIAL_PREFIX.as_bytes())
            && let Ok(file) = fs::OpenOptions::new().write(true).open(entry.path())
            && file.try_lock().is_ok()
        {
            // Another worker may remove the same file first.
            _ = fs::remove_file(entry.path());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_share_the_id_and_the_blobs_of_a_directory() {
        let directory = tempfile::tempdir().unwrap();
        let [first, second] = [1, 2].map(|id| BlobCache::open(directory.path(), id).unwrap());
        assert_eq!((first.id, second.id), (1, 1));
        let hash = BlobHash::hash_bytes(b"model");
        assert_eq!(second.load_blob(hash), None);
        first.store_blob(hash, b"model", Retention::Normal, &[]).unwrap();
        assert_eq!(second.load_blob(hash).unwrap(), &b"model"[..]);
    }

    #[test]
    fn partial_file_is_removed_once_its_writer_is_gone() {
        let directory = tempfile::tempdir().unwrap();
        let (file, path) = write_temporary_file(directory.path(), b"mod").unwrap().keep().unwrap();
        let cache = BlobCache::open(directory.path(), 1).unwrap();
        assert!(path.exists());
        drop(file);
        cache.store_blob(BlobHash::hash_bytes(b"model"), b"model", Retention::Normal, &[]).unwrap();
        assert!(!path.exists());
    }

    #[test]
    fn damaged_file_is_not_loaded() {
        let directory = tempfile::tempdir().unwrap();
        let cache = BlobCache::open(directory.path(), 1).unwrap();
        let hash = BlobHash::hash_bytes(b"model");
        fs::write(cache.get_path(hash), b"mod").unwrap();
        assert_eq!(cache.load_blob(hash), None);
    }

    #[test]
    fn loaded_blob_does_not_follow_its_file() {
        let directory = tempfile::tempdir().unwrap();
        let cache = BlobCache::open(directory.path(), 1).unwrap();
        let hash = BlobHash::hash_bytes(b"model");
        cache.store_blob(hash, b"model", Retention::Normal, &[]).unwrap();
        let blob = cache.load_blob(hash).unwrap();
        let mut file = fs::OpenOptions::new().write(true).open(cache.get_path(hash)).unwrap();
        file.write_all(b"y").unwrap();
        assert_eq!(blob, &b"model"[..]);
    }

    #[test]
    fn eviction_bounds_the_blobs_and_keeps_other_files() {
        let directory = tempfile::tempdir().unwrap();
        let cache = BlobCache::open(directory.path(), 1).unwrap();
        fs::write(directory.path().join("notes.blob"), b"not a cached blob").unwrap();
        let used_hash = BlobHash::hash_bytes(b"model");
        cache.store_blob(used_hash, b"model", Retention::Normal, &[]).unwrap();
        for byte in 0..2 * RETAINED_BLOB_COUNT as u8 {
            cache
                .store_blob(BlobHash::hash_bytes(&[byte]), &[byte], Retention::Normal, &[used_hash])
                .unwrap();
        }
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), RETAINED_BLOB_COUNT + 3);
        assert!(cache.load_blob(used_hash).is_some());
    }

    #[test]
    fn root_states_evict_no_model() {
        let directory = tempfile::tempdir().unwrap();
        let cache = BlobCache::open(directory.path(), 1).unwrap();
        let hash = BlobHash::hash_bytes(b"model");
        cache.store_blob(hash, b"model", Retention::Normal, &[]).unwrap();
        for byte in 0..2 * RETAINED_BLOB_COUNT as u8 {
            cache
                .store_blob(BlobHash::hash_bytes(&[byte]), &[byte], Retention::Short, &[])
                .unwrap();
        }
        assert!(cache.load_blob(hash).is_some());
    }

    #[test]
    fn root_state_is_kept_only_while_a_process_uses_it() {
        let directory = tempfile::tempdir().unwrap();
        let cache = BlobCache::open(directory.path(), 1).unwrap();
        let states = [0, 1, 2, 3, 4].map(|byte| vec![byte; MIN_CACHED_BYTES]);
        let hashes = states.each_ref().map(|state| BlobHash::hash_bytes(state));
        let _shared_state = cache.share_memory(hashes[1], states[1].clone().into());
        for (&hash, state) in hashes.iter().zip(&states) {
            cache.store_blob(hash, state, Retention::Short, &[hashes[2]]).unwrap();
        }
        let is_stored = hashes.map(|hash| cache.read_blob_length(hash).is_some());
        assert_eq!(is_stored, [false, true, true, false, true]);
    }
}
