//! A value that follows the credential files from which it is built.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::Credentials;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Clones share the value. Files that do not load leave it unchanged.
pub struct Reloading<T>(Arc<Mutex<Arc<T>>>);

impl<T> Clone for Reloading<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T: Send + Sync + 'static> Reloading<T> {
    /// Calls `load` now, and after each change of the directory of `credentials`.
    pub fn new<E: std::fmt::Display>(
        credentials: &Credentials,
        mut load: impl FnMut(&Credentials) -> Result<T, E> + Send + 'static,
    ) -> Result<Self, E> {
        let credentials = credentials.clone();
        let mut loaded_versions = Some(list_file_versions(&credentials.directory));
        let current = Arc::new(Mutex::new(Arc::new(load(&credentials)?)));
        let (weak_current, mut last_error) = (Arc::downgrade(&current), None);
        let poll_files = move || {
            loop {
                std::thread::sleep(POLL_INTERVAL);
                let Some(current) = weak_current.upgrade() else { return };
                let versions = Some(list_file_versions(&credentials.directory));
                if versions == loaded_versions {
                    continue;
                }
                match load(&credentials).map_err(|error| error.to_string()) {
                    Ok(value) => {
                        *current.lock() = Arc::new(value);
                        (loaded_versions, last_error) = (versions, None);
                    }
                    Err(error) if last_error.as_ref() != Some(&error) => {
                        tracing::warn!("keeping the loaded credentials: {error}");
                        last_error = Some(error);
                    }
                    Err(_) => {}
                }
            }
        };
        // A thread of its own, because a network file system can block.
        if let Err(error) = std::thread::Builder::new().name("credentials".into()).spawn(poll_files)
        {
            tracing::warn!(%error, "changed credentials will need a restart");
        }
        Ok(Self(current))
    }

    pub fn get_current(&self) -> Arc<T> {
        self.0.lock().clone()
    }
}

/// Follows symbolic links, with which Kubernetes replaces the files of a secret.
fn list_file_versions(directory: &Path) -> Vec<(PathBuf, u64, i64, i64)> {
    let entries = directory.read_dir().into_iter().flatten().flatten();
    let get_version = |path: PathBuf| {
        let metadata = path.metadata().ok()?;
        Some((path, metadata.len(), metadata.ctime(), metadata.ctime_nsec()))
    };
    entries.filter_map(|entry| get_version(entry.path())).collect()
}
