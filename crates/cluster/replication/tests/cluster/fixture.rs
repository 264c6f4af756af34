//! A cluster in one process, with real directories.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shunter_replication::{
    BlobId, Disk, FileDisk, Replica, ReplicaOptions, StateMachine, force_recovery,
};
use shunter_transport::{ClusterId, Endpoint, Member, MemoryNetwork, Role};
use tempfile::TempDir;

use crate::faults::{Faults, FaultyDisk, FaultyNetwork};

const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Remembers every value, and only the last blob.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct History {
    pub values: Vec<u64>,
    pub blob: Option<BlobId>,
}

impl StateMachine for History {
    type Command = (u64, Option<BlobId>);
    type Reply = usize;

    fn apply(&mut self, (value, blob): Self::Command) -> usize {
        self.values.push(value);
        self.blob = blob.or(self.blob);
        self.values.len()
    }

    fn list_command_blobs(command: &Self::Command) -> Vec<BlobId> {
        command.1.into_iter().collect()
    }

    fn list_blobs(&self) -> Vec<BlobId> {
        self.blob.into_iter().collect()
    }
}

pub struct Cluster {
    root: TempDir,
    network: Arc<MemoryNetwork>,
    pub faults: Arc<Mutex<Faults>>,
    pub replicas: BTreeMap<u64, Replica<History>>,
    /// The contents of `cluster.toml` for the next starts.
    pub configured_ids: Vec<u64>,
    pub compaction_bytes: u64,
    pub blob_retention: Duration,
}

pub fn create_member(id: u64) -> Member {
    Member { id, address: format!("replica{id}:1") }
}

pub async fn wait_until<T>(description: &str, mut check: impl AsyncFnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            if let Some(value) = check().await {
                return value;
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let result = tokio::time::timeout(TEST_TIMEOUT, poll).await;
    result.unwrap_or_else(|_| panic!("timed out waiting until {description}"))
}

pub fn copy_directory(source: &Path, target: &Path) {
    std::fs::remove_dir_all(target).ok();
    std::fs::create_dir(target).unwrap();
    for entry in std::fs::read_dir(source).unwrap().map(Result::unwrap) {
        std::fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
    }
}

impl Cluster {
    pub fn new() -> Self {
        Self {
            root: TempDir::new().unwrap(),
            network: Arc::default(),
            faults: Arc::default(),
            replicas: BTreeMap::new(),
            configured_ids: Vec::new(),
            compaction_bytes: u64::MAX,
            blob_retention: TEST_TIMEOUT,
        }
    }

    /// Starts and bootstraps replicas 1 to `replica_count`.
    pub async fn bootstrap_replicas(mut self, replica_count: u64) -> Self {
        self.configured_ids = (1..=replica_count).collect();
        for id in 1..=replica_count {
            self.start_replica(id).await;
        }
        let members = (1..=replica_count).map(create_member).collect();
        self.replicas[&1].bootstrap(members).await.unwrap();
        self
    }

    pub fn get_directory(&self, id: u64) -> PathBuf {
        self.root.path().join(id.to_string())
    }

    /// Waits until the tasks of a stopped replica have released the lock.
    pub async fn open_disk(&self, id: u64) -> Arc<dyn Disk> {
        let open = async || FileDisk::open(self.get_directory(id)).ok();
        Arc::new(wait_until("the directory is unlocked", open).await)
    }

    pub fn create_options(&self, id: u64, disk: Arc<dyn Disk>) -> ReplicaOptions {
        let (network, faults) = (self.network.clone(), self.faults.clone());
        let network = Arc::new(FaultyNetwork { host: id, network, faults: faults.clone() });
        let endpoint = Endpoint::new_in_process(network, ClusterId(1), Role::Coordinator);
        let disk = Arc::new(FaultyDisk { host: id, disk, faults });
        ReplicaOptions {
            configured_members: self.configured_ids.iter().copied().map(create_member).collect(),
            compaction_bytes: self.compaction_bytes,
            blob_retention: self.blob_retention,
            ..ReplicaOptions::new(id, create_member(id).address, endpoint, disk)
        }
    }

    pub async fn start_replica(&mut self, id: u64) {
        let disk = self.open_disk(id).await;
        let start = async || {
            Replica::start(self.create_options(id, disk.clone()), History::default()).await.ok()
        };
        let replica = wait_until("the address is free", start).await;
        self.replicas.insert(id, replica);
    }

    pub async fn stop_replica(&mut self, id: u64) {
        self.replicas.remove(&id).unwrap().shutdown().await;
        self.open_disk(id).await;
    }

    pub async fn start_replicas(&mut self, ids: impl IntoIterator<Item = u64>) {
        for id in ids {
            self.start_replica(id).await;
        }
    }

    pub async fn stop_replicas(&mut self) {
        for id in self.replicas.keys().copied().collect::<Vec<_>>() {
            self.stop_replica(id).await;
        }
    }

    /// Waits until replica `id` stops to adopt another history, and starts it again.
    pub async fn restart_on_request(&mut self, id: u64) {
        let is_requested = async || self.replicas[&id].is_restart_required().then_some(());
        wait_until("the replica asks for a restart", is_requested).await;
        self.stop_replica(id).await;
        self.start_replica(id).await;
    }

    pub async fn start_with_override(&mut self, id: u64) {
        force_recovery(self.open_disk(id).await).await.unwrap();
        self.start_replica(id).await;
    }

    pub fn empty_disks(&self, ids: impl IntoIterator<Item = u64>) {
        ids.into_iter().for_each(|id| std::fs::remove_dir_all(self.get_directory(id)).unwrap());
    }

    /// Copies the directory of the stopped replica `id`, and returns the copy.
    pub fn back_up_disk(&self, id: u64) -> PathBuf {
        let backup = TempDir::new_in(self.root.path()).unwrap().keep();
        copy_directory(&self.get_directory(id), &backup);
        backup
    }

    pub fn restore_disk(&self, id: u64, backup: &Path) {
        copy_directory(backup, &self.get_directory(id));
    }

    pub async fn add_replica(&mut self, id: u64) {
        self.start_replica(id).await;
        self.wait_for_leader().await.add_member(create_member(id)).await.unwrap();
        self.configured_ids.push(id);
    }

    pub async fn remove_replica(&self, id: u64) {
        let remove = async || self.wait_for_leader().await.remove_member(id).await.ok();
        wait_until("the member is removed", remove).await;
    }

    pub async fn wait_for_reason(&self, id: u64, text: &str) -> String {
        let get_reason =
            async || self.replicas[&id].get_health().reason.filter(|reason| reason.contains(text));
        wait_until(text, get_reason).await
    }

    pub async fn wait_for_leader(&self) -> Replica<History> {
        wait_until("a leader answers", async || {
            for replica in self.replicas.values() {
                if replica.read(|_| ()).await.is_ok() {
                    return Some(replica.clone());
                }
            }
            None
        })
        .await
    }

    pub async fn append_value(&self, value: u64, blob: Option<&[u8]>) {
        let leader = self.wait_for_leader().await;
        let mut blob_id = None;
        if let Some(data) = blob {
            blob_id = Some(leader.put_blob(data.to_vec().into()).await.unwrap());
        }
        leader.propose((value, blob_id)).await.unwrap();
    }

    /// Waits until every running replica has applied `expected` and holds `expected_blob`.
    pub async fn assert_converges(&self, expected: &[u64], expected_blob: Option<&[u8]>) {
        for replica in self.replicas.values() {
            let is_current =
                async || replica.with_state(|state| state.values == expected).then_some(());
            wait_until("the replica has the expected values", is_current).await;
            if let Some(data) = expected_blob {
                let id = replica.with_state(|state| state.blob).unwrap();
                assert!(replica.get_blob(id).await.unwrap() == data);
            }
        }
    }

    /// Waits until replica `id` gives a reason that contains `text`, and checks that none answers.
    pub async fn assert_blocked(&self, id: u64, text: &str) {
        let has_reason =
            async || self.replicas[&id].get_health().reason.filter(|reason| reason.contains(text));
        wait_until(text, has_reason).await;
        // Longer than an election timeout.
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert!(has_reason().await.is_some());
        for replica in self.replicas.values() {
            assert!(replica.read(|_| ()).await.is_err());
        }
    }
}
