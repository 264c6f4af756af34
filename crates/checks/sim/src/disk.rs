//! A simulated directory that is slow, fails, and forgets what was not synced.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use shunter_replication::{AppendMode, Disk};

use crate::context::Context;

#[derive(Clone, Default)]
struct File {
    data: Vec<u8>,
    synced_length: usize,
}

/// A copy of a directory.
#[derive(Clone, Default)]
pub struct Files(BTreeMap<String, File>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DiskCondition {
    #[default]
    Healthy,
    Slow,
    /// A write stores only a prefix, and fails.
    Full,
    /// The data is readable from the page cache, but never becomes durable.
    FailingFsync,
}

#[derive(Default)]
struct State {
    files: Files,
    condition: DiskCondition,
}

#[derive(Clone)]
pub struct SimulatedDisk {
    context: Context,
    state: Arc<Mutex<State>>,
}

impl SimulatedDisk {
    pub fn new(context: Context) -> Self {
        Self { context, state: Arc::default() }
    }

    pub fn set_condition(&self, condition: DiskCondition) {
        self.state.lock().condition = condition;
    }

    pub fn copy_files(&self) -> Files {
        self.state.lock().files.clone()
    }

    pub fn replace_files(&self, files: Files) {
        self.state.lock().files = files;
    }

    /// Keeps a random prefix of each file's unsynced part, sometimes followed by zeros.
    pub fn lose_unsynced_writes(&self) {
        for file in self.state.lock().files.0.values_mut() {
            let length = file.data.len();
            if length > file.synced_length {
                self.context.count_event("unsynced write lost");
                file.data.truncate(self.draw_offset(file.synced_length, length));
                if self.context.draw_bool(0.5) {
                    file.data.resize(length, 0);
                }
                file.synced_length = file.data.len();
            }
        }
    }

    /// Truncates, corrupts or deletes one file, the log in half of the cases.
    pub fn damage_file(&self) {
        let files = &mut self.state.lock().files.0;
        let is_log_chosen = self.context.draw_bool(0.5);
        let names = files
            .iter()
            .filter(|(name, file)| !file.data.is_empty() && (*name == "log") == is_log_chosen);
        let Some(name) = self.context.draw_item(names.map(|(name, _)| name.clone())) else {
            return;
        };
        let mut data = files.remove(&name).unwrap_or_default().data;
        let offset = self.draw_offset(0, data.len());
        match self.context.draw_number(0..5) {
            0 => return,
            1 | 2 => data.truncate(offset),
            _ => data[offset] ^= 1 << self.context.draw_number(0..8),
        }
        files.insert(name, File { synced_length: data.len(), data });
    }

    fn draw_offset(&self, start: usize, end: usize) -> usize {
        self.context.draw_number(start as u64..end as u64) as usize
    }

    /// A crash can fall into this delay.
    async fn wait_for_device(&self) {
        let max_delay_ms = if self.state.lock().condition == DiskCondition::Slow { 400 } else { 6 };
        tokio::time::sleep(Duration::from_millis(self.context.draw_number(0..max_delay_ms))).await;
    }

    fn write_data(&self, name: &str, data: &[u8], is_new: bool) -> io::Result<()> {
        let state = &mut *self.state.lock();
        if is_new && state.files.0.insert(name.to_owned(), File::default()).is_some() {
            self.context.report_violation(format!("file {name} is created but already exists"));
        }
        let file = state.files.0.get_mut(name).ok_or(io::ErrorKind::NotFound)?;
        if state.condition == DiskCondition::Full && !data.is_empty() {
            file.data.extend(&data[..self.draw_offset(0, data.len())]);
            return Err(io::ErrorKind::StorageFull.into());
        }
        file.data.extend(data);
        Ok(())
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        let state = &mut *self.state.lock();
        if state.condition == DiskCondition::FailingFsync {
            return Err(io::Error::other("simulated fsync failure"));
        }
        let file = state.files.0.get_mut(name).ok_or(io::ErrorKind::NotFound)?;
        file.synced_length = file.data.len();
        Ok(())
    }
}

impl Disk for SimulatedDisk {
    fn list_files(&self) -> BoxFuture<'_, io::Result<Vec<String>>> {
        Box::pin(async { Ok(self.state.lock().files.0.keys().cloned().collect()) })
    }

    fn read_file(&self, name: &str) -> BoxFuture<'_, io::Result<Bytes>> {
        let data = self.state.lock().files.0.get(name).map(|file| file.data.clone().into());
        Box::pin(async { data.ok_or(io::ErrorKind::NotFound.into()) })
    }

    fn append_to_file(
        &self,
        name: &str,
        data: Bytes,
        mode: AppendMode,
    ) -> BoxFuture<'_, io::Result<()>> {
        let name = name.to_owned();
        Box::pin(async move {
            self.write_data(&name, &data, mode.is_new)?;
            self.wait_for_device().await;
            if mode.is_synced { self.sync_file(&name) } else { Ok(()) }
        })
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> BoxFuture<'_, io::Result<()>> {
        let (old_name, new_name) = (old_name.to_owned(), new_name.to_owned());
        Box::pin(async move {
            self.wait_for_device().await;
            let file = self.state.lock().files.0.remove(&old_name);
            self.state.lock().files.0.insert(new_name, file.ok_or(io::ErrorKind::NotFound)?);
            self.wait_for_device().await;
            Ok(())
        })
    }

    fn remove_file(&self, name: &str) -> BoxFuture<'_, io::Result<()>> {
        let file = self.state.lock().files.0.remove(name);
        Box::pin(async move { file.map(drop).ok_or(io::ErrorKind::NotFound.into()) })
    }
}
