//! A copy-on-write view of a directory, on which a replica runs without converting that directory.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::sync::Mutex;

use crate::disk::{AppendMode, Disk};

/// The contents of each changed file, or `None` if it was removed.
type ChangedFiles = BTreeMap<String, Option<Vec<u8>>>;

/// Keeps every change in memory, so nothing that a replica acknowledges on it is durable.
pub struct OverlayDisk {
    base: Arc<dyn Disk>,
    changed_files: Mutex<ChangedFiles>,
}

impl OverlayDisk {
    pub fn new(base: Arc<dyn Disk>) -> Self {
        Self { base, changed_files: Mutex::default() }
    }

    /// Removes the file `name` from this view, and returns its contents.
    async fn take_file(&self, changed_files: &mut ChangedFiles, name: &str) -> io::Result<Vec<u8>> {
        let data = match changed_files.get_mut(name) {
            Some(data) => data.take().ok_or_else(|| create_not_found_error(name))?,
            None => self.base.read_file(name).await?.into(),
        };
        changed_files.insert(name.to_owned(), None);
        Ok(data)
    }
}

fn create_not_found_error(name: &str) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, format!("{name} does not exist"))
}

impl Disk for OverlayDisk {
    fn list_files(&self) -> BoxFuture<'_, io::Result<Vec<String>>> {
        Box::pin(async {
            let mut names = self.base.list_files().await?;
            let changed_files = self.changed_files.lock().await;
            names.retain(|name| !changed_files.contains_key(name));
            let existing = changed_files.iter().filter(|(_, data)| data.is_some());
            names.extend(existing.map(|(name, _)| name.clone()));
            names.sort();
            Ok(names)
        })
    }

    fn read_file(&self, name: &str) -> BoxFuture<'_, io::Result<Bytes>> {
        let name = name.to_owned();
        Box::pin(async move {
            let changed_file = self.changed_files.lock().await.get(&name).cloned();
            match changed_file {
                Some(data) => data.map(Bytes::from).ok_or_else(|| create_not_found_error(&name)),
                None => self.base.read_file(&name).await,
            }
        })
    }

    fn append_to_file(
        &self,
        name: &str,
        data: Bytes,
        mode: AppendMode,
    ) -> BoxFuture<'_, io::Result<()>> {
        let name = name.to_owned();
        Box::pin(async move {
            let mut changed_files = self.changed_files.lock().await;
            let mut contents = match mode.is_new {
                true => Vec::new(),
                false => self.take_file(&mut changed_files, &name).await?,
            };
            contents.extend_from_slice(&data);
            changed_files.insert(name, Some(contents));
            Ok(())
        })
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> BoxFuture<'_, io::Result<()>> {
        let (old_name, new_name) = (old_name.to_owned(), new_name.to_owned());
        Box::pin(async move {
            let mut changed_files = self.changed_files.lock().await;
            let contents = self.take_file(&mut changed_files, &old_name).await?;
            changed_files.insert(new_name, Some(contents));
            Ok(())
        })
    }

    fn remove_file(&self, name: &str) -> BoxFuture<'_, io::Result<()>> {
        let name = name.to_owned();
        Box::pin(async move {
            self.changed_files.lock().await.insert(name, None);
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{FileDisk, replace_file};

    #[tokio::test]
    async fn changes_are_visible_only_in_the_overlay() {
        let directory = tempfile::tempdir().unwrap();
        let base = Arc::new(FileDisk::open(directory.path()).unwrap());
        let names = ["appended", "removed", "renamed", "replaced"];
        for name in names {
            replace_file(&*base, name, name.into()).await.unwrap();
        }
        let overlay = OverlayDisk::new(base.clone());
        let mode = AppendMode { is_new: false, is_synced: true };
        overlay.append_to_file("appended", "!".into(), mode).await.unwrap();
        overlay.remove_file("removed").await.unwrap();
        overlay.rename_file("renamed", "new").await.unwrap();
        replace_file(&overlay, "replaced", "other".into()).await.unwrap();

        assert_eq!(overlay.list_files().await.unwrap(), ["appended", "new", "replaced"]);
        for (name, expected) in
            [("appended", "appended!"), ("new", "renamed"), ("replaced", "other")]
        {
            assert_eq!(overlay.read_file(name).await.unwrap(), expected);
        }
        assert_eq!(overlay.read_file("removed").await.unwrap_err().kind(), io::ErrorKind::NotFound);
        assert_eq!(base.list_files().await.unwrap(), names);
        for name in names {
            assert_eq!(base.read_file(name).await.unwrap(), name);
        }
    }
}
