//! A disk for paused time, on which a sync takes a fixed time and does not reach the device.

use std::{io, time::Duration};

use bytes::Bytes;
use futures::future::BoxFuture;
use shunter_replication::{AppendMode, Disk, FileDisk};

pub struct DelayedDisk {
    pub disk: FileDisk,
    pub sync_time: Duration,
}

impl Disk for DelayedDisk {
    fn list_files(&self) -> BoxFuture<'_, io::Result<Vec<String>>> {
        self.disk.list_files()
    }

    fn read_file(&self, name: &str) -> BoxFuture<'_, io::Result<Bytes>> {
        self.disk.read_file(name)
    }

    fn append_to_file(
        &self,
        name: &str,
        data: Bytes,
        mode: AppendMode,
    ) -> BoxFuture<'_, io::Result<()>> {
        let append = self.disk.append_to_file(name, data, AppendMode { is_synced: false, ..mode });
        Box::pin(async move {
            if mode.is_synced {
                tokio::time::sleep(self.sync_time).await;
            }
            append.await
        })
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> BoxFuture<'_, io::Result<()>> {
        self.disk.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> BoxFuture<'_, io::Result<()>> {
        self.disk.remove_file(name)
    }
}
