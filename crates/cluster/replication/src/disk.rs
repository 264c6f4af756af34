//! The interface to a replica's directory, and its implementation on the file system.

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind::{InvalidInput, NotFound, PermissionDenied};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, openat, renameat, statat, unlinkat};
use rustix::io::Errno;
use shunter_transport::run_blocking;

use crate::disk_reserve::{self, Reserve};

/// A replica's files with this prefix are incomplete, and a boot removes them.
pub(crate) const TEMPORARY_PREFIX: &str = "incomplete-";
const OPEN_RETRY_DELAY: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug)]
pub struct AppendMode {
    /// The file is new. Otherwise it must exist.
    pub is_new: bool,
    /// The whole file is durable when the call returns.
    pub is_synced: bool,
}

/// A flat directory of append-only files.
pub trait Disk: Send + Sync + 'static {
    /// Returns the file names in ascending order.
    fn list_files(&self) -> BoxFuture<'_, io::Result<Vec<String>>>;

    /// Returns a copy, so that bytes that have passed a check stay intact whatever happens to the file.
    fn read_file(&self, name: &str) -> BoxFuture<'_, io::Result<Bytes>>;

    fn append_to_file(
        &self,
        name: &str,
        data: Bytes,
        mode: AppendMode,
    ) -> BoxFuture<'_, io::Result<()>>;

    /// Replaces `new_name` atomically. The name is durable when the call returns.
    fn rename_file(&self, old_name: &str, new_name: &str) -> BoxFuture<'_, io::Result<()>>;

    fn remove_file(&self, name: &str) -> BoxFuture<'_, io::Result<()>>;

    /// Sets aside the space that a start needs, as far as that is possible. While `is_open`, a write
    /// that finds the disk full draws from that reserve.
    fn update_reserve(&self, _is_open: bool) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    /// Tells the reserve the size of the latest snapshot's state.
    fn set_snapshot_bytes(&self, _byte_count: u64) {}

    /// Returns whether a replica may need that reserve to start or to store a snapshot.
    fn is_full(&self) -> BoxFuture<'_, bool> {
        Box::pin(async { false })
    }

    fn get_reserved_bytes(&self) -> BoxFuture<'_, u64> {
        Box::pin(async { 0 })
    }

    /// Returns the space for new files, without the reserve, or `None` if it is unknown.
    fn get_free_bytes(&self) -> BoxFuture<'_, Option<u64>> {
        Box::pin(async { None })
    }
}

/// Replaces the file `name` atomically and durably.
pub(crate) async fn replace_file(disk: &dyn Disk, name: &str, data: Bytes) -> io::Result<()> {
    let temporary_name = format!("{TEMPORARY_PREFIX}{name}");
    disk.append_to_file(&temporary_name, data, AppendMode { is_new: true, is_synced: true })
        .await?;
    disk.rename_file(&temporary_name, name).await
}

/// A directory that this process has locked.
pub struct FileDisk {
    /// Shared, so that the lock outlives every operation in progress.
    directory: Arc<LockedDirectory>,
}

struct LockedDirectory {
    displayed_path: PathBuf,
    /// Every file name is relative to this, so no operation reaches a later directory at `displayed_path`.
    handle: File,
    deferred_until: Mutex<Option<Instant>>,
    /// Whether the files that the directory had at its opening are durable. Those of a copy may not be.
    are_initial_files_synced: Mutex<bool>,
    reserve: Reserve,
}

impl LockedDirectory {
    fn run_write<T>(&self, write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        self.reserve.run_write(&self.handle, write)
    }

    /// Runs `operation`, telling it whether to sync. The first one after a deferral syncs all files.
    fn run_operation<T>(&self, operation: impl FnOnce(bool) -> io::Result<T>) -> io::Result<T> {
        let mut deferred_until = self.deferred_until.lock();
        if let Some(deadline) = *deferred_until {
            if Instant::now() < deadline {
                return operation(false);
            }
            self.sync_all_files()?;
            *deferred_until = None;
        }
        drop(deferred_until);
        operation(true)
    }

    /// Precedes each synced write, since whatever that acknowledges may rest on the earlier files.
    fn sync_initial_files(&self) -> io::Result<()> {
        let mut are_synced = self.are_initial_files_synced.lock();
        if !*are_synced {
            self.sync_all_files()?;
            *are_synced = true;
        }
        Ok(())
    }

    fn sync_all_files(&self) -> io::Result<()> {
        let is_file = |name: &String| {
            statat(&self.handle, name, AtFlags::empty())
                .is_ok_and(|status| FileType::from_raw_mode(status.st_mode).is_file())
        };
        for name in list_file_names(&self.handle)?.into_iter().filter(is_file).chain([".".into()]) {
            let file = retry_open(|| open_file(&self.handle, &name, OFlags::RDONLY));
            match file.and_then(|file| file.sync_all()) {
                // Nothing rests on a file that is gone, unreadable or without a disk behind it.
                Err(error)
                    if matches!(error.kind(), NotFound | PermissionDenied | InvalidInput) => {}
                result => result?,
            }
        }
        // The parent of a mount point may be on a file system that cannot sync.
        open_file(&self.handle, "..", OFlags::RDONLY).and_then(|parent| parent.sync_all()).ok();
        Ok(())
    }
}

impl Drop for LockedDirectory {
    /// Closing is not enough: a child process that is being spawned holds a copy of the handle.
    fn drop(&mut self) {
        _ = self.handle.unlock();
    }
}

impl FileDisk {
    /// Creates `path` if necessary and locks it. Fails if another process uses it.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let displayed_path = std::path::absolute(path)?;
        let handle =
            lock_directory(&displayed_path).map_err(|error| name_path(&displayed_path, error))?;
        let (deferred_until, are_initial_files_synced, reserve) = Default::default();
        let directory = LockedDirectory {
            displayed_path,
            handle,
            deferred_until,
            are_initial_files_synced,
            reserve,
        };
        Ok(Self { directory: Arc::new(directory) })
    }

    /// Postpones every sync for `duration`. A killed process still loses nothing, but a power loss
    /// in that time loses everything. It saves a short solve about 15 syncs. It is off by default,
    /// and only for a new temporary directory of a standalone replica, in which nothing was promised
    /// to be saved. See `journal/decisions/raft-storage.md`.
    pub fn defer_syncs(&self, duration: Duration) {
        *self.directory.deferred_until.lock() = Some(Instant::now() + duration);
    }

    /// `operation` gets the directory's handle, `name`, and whether it may sync.
    fn run_operation<T: Send + 'static>(
        &self,
        name: &str,
        operation: impl FnOnce(&File, &str, bool) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'_, io::Result<T>> {
        let (name, directory) = (name.to_owned(), self.directory.clone());
        Box::pin(run_blocking(move || {
            directory
                .run_operation(|may_sync| operation(&directory.handle, &name, may_sync))
                .map_err(|error| name_path(&directory.displayed_path.join(name), error))
        }))
    }
}

fn lock_directory(path: &Path) -> io::Result<File> {
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    for parent in path.ancestors().skip(1).take(missing_count) {
        File::open(parent)?.sync_all()?;
    }
    let directory = File::open(path)?;
    match directory.try_lock() {
        Ok(()) => Ok(directory),
        Err(TryLockError::Error(error)) => Err(error),
        Err(TryLockError::WouldBlock) => Err(io::Error::new(
            io::ErrorKind::ResourceBusy,
            "the data directory is in use by another process",
        )),
    }
}

/// Opens the file `name` of `directory`. Only the owner has access to a new one.
pub(crate) fn open_file(directory: &File, name: &str, flags: OFlags) -> io::Result<File> {
    Ok(openat(directory, name, flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)?.into())
}

fn list_file_names(directory: &File) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in retry_open(|| Ok(Dir::read_from(directory)?))? {
        names.push(entry?.file_name().to_string_lossy().into_owned());
    }
    names.retain(|name| name != "." && name != "..");
    names.sort();
    Ok(names)
}

/// Repeats `open` while no descriptor is free. That is no fault of the disk, and has no effect on it.
fn retry_open<T>(open: impl Fn() -> io::Result<T>) -> io::Result<T> {
    loop {
        match open() {
            Err(error)
                if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) =>
            {
                std::thread::sleep(OPEN_RETRY_DELAY);
            }
            result => return result,
        }
    }
}

fn name_path(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

impl Disk for FileDisk {
    fn list_files(&self) -> BoxFuture<'_, io::Result<Vec<String>>> {
        self.run_operation("", |directory, _, _| list_file_names(directory))
    }

    fn read_file(&self, name: &str) -> BoxFuture<'_, io::Result<Bytes>> {
        self.run_operation(name, |directory, name, _| {
            let mut file = retry_open(|| open_file(directory, name, OFlags::RDONLY))?;
            let mut data = Vec::new();
            file.read_to_end(&mut data)?;
            Ok(data.into())
        })
    }

    fn append_to_file(
        &self,
        name: &str,
        data: Bytes,
        mode: AppendMode,
    ) -> BoxFuture<'_, io::Result<()>> {
        let locked_directory = self.directory.clone();
        self.run_operation(name, move |directory, name, may_sync| {
            if mode.is_synced && may_sync {
                locked_directory.sync_initial_files()?;
            }
            let mut flags = OFlags::WRONLY | OFlags::APPEND;
            flags.set(OFlags::CREATE | OFlags::EXCL, mode.is_new);
            let mut file =
                locked_directory.run_write(|| retry_open(|| open_file(directory, name, flags)))?;
            if mode.is_new {
                // The owner of the directory must be able to read what `sudo` creates. Only root
                // has the permission for this.
                let owner_id = directory.metadata()?.uid();
                fchown(&file, Some(owner_id), None).ok();
            }
            // A repetition continues after the bytes that a failed write has stored.
            let mut unwritten = &data[..];
            locked_directory.run_write(|| {
                while !unwritten.is_empty() {
                    unwritten = &unwritten[file.write(unwritten)?..];
                }
                Ok(())
            })?;
            if mode.is_synced && may_sync { file.sync_data() } else { Ok(()) }
        })
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> BoxFuture<'_, io::Result<()>> {
        let (new_name, locked_directory) = (new_name.to_owned(), self.directory.clone());
        self.run_operation(old_name, move |directory, old_name, may_sync| {
            locked_directory
                .run_write(|| Ok(renameat(directory, old_name, directory, &new_name)?))?;
            if may_sync { directory.sync_all() } else { Ok(()) }
        })
    }

    fn remove_file(&self, name: &str) -> BoxFuture<'_, io::Result<()>> {
        self.run_operation(name, |directory, name, _| {
            Ok(unlinkat(directory, name, AtFlags::empty())?)
        })
    }

    fn update_reserve(&self, is_open: bool) -> BoxFuture<'_, ()> {
        let directory = self.directory.clone();
        let update = self
            .run_operation("", move |handle, _, _| directory.reserve.update_size(handle, is_open));
        Box::pin(async {
            if let Err(error) = update.await {
                tracing::debug!(%error, "cannot update the reserve");
            }
        })
    }

    fn set_snapshot_bytes(&self, byte_count: u64) {
        self.directory.reserve.set_snapshot_bytes(byte_count);
    }

    fn is_full(&self) -> BoxFuture<'_, bool> {
        let directory = self.directory.clone();
        let check = self.run_operation("", move |handle, _, _| directory.reserve.is_full(handle));
        Box::pin(async { check.await.unwrap_or(false) })
    }

    fn get_reserved_bytes(&self) -> BoxFuture<'_, u64> {
        let query =
            self.run_operation("", |handle, _, _| Ok(disk_reserve::get_reserved_bytes(handle)));
        Box::pin(async { query.await.ok().flatten().unwrap_or(0) })
    }

    fn get_free_bytes(&self) -> BoxFuture<'_, Option<u64>> {
        let query = self.run_operation("", |handle, _, _| disk_reserve::get_free_bytes(handle));
        Box::pin(async { query.await.ok() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn files_of_both_sizes_read_back_across_a_deferral() {
        let directory = tempfile::tempdir().unwrap();
        let disk = FileDisk::open(directory.path()).unwrap();
        let large: Bytes = (0..=1 << 20).map(|index| index as u8).collect();
        disk.defer_syncs(Duration::from_secs(3600));
        replace_file(&disk, "large", large.clone()).await.unwrap();
        assert!(disk.directory.deferred_until.lock().is_some());
        disk.defer_syncs(Duration::ZERO);
        replace_file(&disk, "small", large.slice(..9)).await.unwrap();
        assert!(disk.directory.deferred_until.lock().is_none());

        let copy = disk.read_file("large").await.unwrap();
        let mut file = File::options().write(true).open(directory.path().join("large")).unwrap();
        file.write_all(b"damage").unwrap();
        disk.remove_file("large").await.unwrap();
        assert!(copy == large);
        assert_eq!(disk.read_file("small").await.unwrap(), large.slice(..9));
        assert_eq!(disk.list_files().await.unwrap(), ["small"]);
    }

    #[tokio::test]
    async fn no_operation_reaches_a_later_directory_at_the_same_path() {
        let parent = tempfile::tempdir().unwrap();
        let [path, moved_path] = ["state", "moved"].map(|name| parent.path().join(name));
        let disk = FileDisk::open(&path).unwrap();
        fs::rename(&path, &moved_path).unwrap();
        let later_disk = FileDisk::open(&path).unwrap();
        replace_file(&disk, "log", Bytes::new()).await.unwrap();
        disk.update_reserve(false).await;
        assert!(moved_path.join("log").exists());

        fs::remove_dir_all(&moved_path).unwrap();
        let error = replace_file(&disk, "log", Bytes::new()).await.unwrap_err();
        assert!(error.to_string().starts_with(path.to_str().unwrap()), "{error}");
        assert!(later_disk.list_files().await.unwrap().is_empty());
    }

    #[test]
    fn open_is_repeated_only_while_descriptors_are_exhausted() {
        let errors = Mutex::new(vec![Errno::PERM, Errno::IO, Errno::NFILE, Errno::MFILE]);
        let result = retry_open(|| Err::<(), _>(errors.lock().pop().unwrap().into()));
        assert_eq!(Errno::from_io_error(&result.unwrap_err()), Some(Errno::IO));
    }

    #[test]
    fn a_copy_of_the_handle_does_not_keep_the_lock() {
        let directory = tempfile::tempdir().unwrap();
        let disk = FileDisk::open(directory.path()).unwrap();
        let _inherited_handle = disk.directory.handle.try_clone().unwrap();
        assert!(FileDisk::open(directory.path()).is_err());
        drop(disk);
        assert!(FileDisk::open(directory.path()).is_ok());
    }
}
