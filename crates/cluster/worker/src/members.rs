//! The addresses at which the worker looks for the leader.

use std::{path::PathBuf, sync::Arc, time::Duration};

use parking_lot::Mutex;
use shunter_transport::{ClusterConfig, run_blocking};
use tokio::time::sleep;

/// Thousands of workers may read one file on a shared file system.
const RELOAD_INTERVAL: Duration = Duration::from_secs(5);

/// Every replica that the worker has heard of. Clones share their contents.
#[derive(Clone)]
pub(crate) struct Members {
    addresses: Arc<Mutex<Vec<String>>>,
    cluster_file: Option<PathBuf>,
}

impl Members {
    pub fn new(addresses: Vec<String>, cluster_file: Option<PathBuf>) -> Self {
        Self { addresses: Arc::new(Mutex::new(addresses)), cluster_file }
    }

    pub fn list_addresses(&self) -> Vec<String> {
        self.addresses.lock().clone()
    }

    /// Removes none, since the source of `new_addresses` may be out of date.
    pub fn add_addresses(&self, new_addresses: impl IntoIterator<Item = String>) {
        let mut addresses = self.addresses.lock();
        for address in new_addresses {
            if !addresses.contains(&address) {
                addresses.push(address);
            }
        }
    }

    /// Adds the replicas of `cluster_file` periodically, for a worker that missed the replacement
    /// of all that it knows. Returns at once without a file, and otherwise never.
    pub async fn follow_cluster_file(&self) {
        while let Some(path) = self.cluster_file.clone() {
            sleep(RELOAD_INTERVAL).await;
            match run_blocking(move || ClusterConfig::load(&path)).await {
                Ok(config) => {
                    self.add_addresses(config.replicas.into_iter().map(|member| member.address))
                }
                Err(error) => tracing::debug!(%error, "cannot read the cluster file again"),
            }
        }
    }
}
