//! The state that the tasks of one replica share, and how it is loaded from the disk.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use shunter_transport::{Endpoint, ReplicaId, run_blocking};
use tokio::sync::{SetOnce, watch};
use tokio_util::task::TaskTracker;

use crate::barrier::{Obstacle, Report};
use crate::blob_store::BlobStore;
use crate::disk::{Disk, TEMPORARY_PREFIX};
use crate::error::StopSignal;
use crate::health::Leadership;
use crate::log_format::{DecodedLog, Identity, LOG_FILE_NAME, decode_log};
use crate::log_store::LogStore;
use crate::replica::ReplicaOptions;
use crate::rpc_timeout::ResponseTime;
use crate::state_machine::{ErasedState, Storage};
use crate::types::{Metrics, Raft};

/// The operator's override of the recovery barrier, valid for one recovery.
pub(crate) const FORCE_FILE_NAME: &str = "force-recovery";

pub(crate) struct Node {
    pub id: ReplicaId,
    /// The seed of this boot, which also identifies it.
    pub seed: u64,
    pub endpoint: Endpoint,
    pub disk: Arc<dyn Disk>,
    pub storage: Storage,
    pub blob_retention: Duration,
    /// Set once the replica is past the recovery barrier.
    pub raft: SetOnce<Raft>,
    pub leadership: watch::Sender<Leadership>,
    /// The node addresses of the replicas to ask during recovery.
    pub contacts: watch::Sender<BTreeMap<ReplicaId, String>>,
    /// The boot that last answered a poll at the address of each replica.
    pub peer_boot_ids: Mutex<BTreeMap<ReplicaId, u64>>,
    pub peer_response_times: Mutex<BTreeMap<ReplicaId, ResponseTime>>,
    /// Why the recovery barrier has not been passed.
    pub obstacle: Mutex<Option<Obstacle>>,
    /// Held while the log is replaced, which both recovery and the bootstrap do.
    pub image_lock: tokio::sync::Mutex<()>,
    pub is_damaged: AtomicBool,
    pub is_forced: AtomicBool,
    pub stop_signal: StopSignal,
    pub tasks: TaskTracker,
}

/// Reads the usable part of a data directory without changing it.
pub(crate) async fn load_directory(
    disk: &Arc<dyn Disk>,
    file_names: &[String],
    stop_signal: StopSignal,
) -> io::Result<(DecodedLog, BlobStore)> {
    let mut log = DecodedLog::default();
    if file_names.iter().any(|name| name == LOG_FILE_NAME) {
        let file = disk.read_file(LOG_FILE_NAME).await?;
        log = run_blocking(move || decode_log(&file)).await?;
    }
    let blobs = BlobStore::open(disk.clone(), file_names, stop_signal).await?;
    log.is_damaged |= !log.image.pin_or_truncate(&blobs);
    Ok((log, blobs))
}

impl Node {
    pub async fn load(options: &ReplicaOptions, state: Arc<dyn ErasedState>) -> io::Result<Self> {
        let (disk, stop_signal) = (options.disk.clone(), StopSignal::default());
        let file_names = disk.list_files().await?;
        let (log, blobs) = load_directory(&disk, &file_names, stop_signal.clone()).await?;
        let is_forced = file_names.iter().any(|name| name == FORCE_FILE_NAME);
        check_log(&log, options, is_forced)?;
        for name in file_names.iter().filter(|name| name.starts_with(TEMPORARY_PREFIX)) {
            disk.remove_file(name).await?;
        }
        let storage = Storage {
            state,
            observer: options.observer.clone(),
            log: LogStore::default(),
            blobs: Arc::new(blobs),
            applied_index: Default::default(),
            snapshot_bytes: Default::default(),
        };
        storage.log.replace_image(log.image);
        Ok(Self {
            id: options.id,
            seed: options.seed,
            endpoint: options.endpoint.clone(),
            disk,
            storage,
            blob_retention: options.blob_retention,
            raft: SetOnce::new(),
            leadership: Default::default(),
            contacts: Default::default(),
            peer_boot_ids: Default::default(),
            peer_response_times: Default::default(),
            obstacle: Default::default(),
            image_lock: Default::default(),
            is_damaged: log.is_damaged.into(),
            is_forced: is_forced.into(),
            stop_signal,
            tasks: TaskTracker::new(),
        })
    }

    pub fn get_identity(&self) -> Identity {
        Identity { cluster_id: self.endpoint.get_cluster_id(), replica_id: self.id }
    }

    /// Runs `task` until it ends or the replica stops.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn(self.stop_signal.token.clone().run_until_cancelled_owned(task));
    }

    pub fn add_contacts(&self, contacts: impl IntoIterator<Item = (ReplicaId, String)>) {
        self.contacts.send_if_modified(|known| {
            let others = contacts.into_iter().filter(|(id, _)| *id != self.id);
            let changes = others.filter(|(id, address)| {
                known.insert(*id, address.clone()).as_ref() != Some(address)
            });
            changes.count() > 0
        });
    }

    pub fn get_metrics(&self) -> Option<Metrics> {
        Some(self.raft.get()?.metrics().borrow_watched().clone())
    }

    pub fn find_own_address(&self) -> Option<String> {
        let member = match self.get_metrics() {
            Some(metrics) => metrics.membership_config.membership().get_node(&self.id).cloned(),
            None => self.storage.log.with_image(|image| image.list_members().remove(&self.id)),
        };
        member.map(|member| member.address)
    }

    /// Returns whether the newest membership in the log has this replica as a voter.
    pub fn is_voter(&self) -> bool {
        self.storage.log.with_image(|image| {
            let memberships = image.list_memberships();
            memberships.first().is_some_and(|newest| newest.voter_ids().any(|id| id == self.id))
        })
    }

    pub fn create_report(&self) -> Report {
        // The flag is cleared after the log is replaced, so it is read first.
        let is_damaged = self.is_damaged.load(Ordering::SeqCst);
        self.storage.log.with_image(|image| Report {
            boot_id: self.seed,
            vote: image.vote,
            last_log_id: image.get_last_log_id(),
            committed: image.committed,
            is_damaged,
            is_forced: self.is_forced.load(Ordering::SeqCst),
            voter_sets: (image.list_memberships().first())
                .map_or(Vec::new(), |newest| newest.get_joint_config().clone()),
            members: image.list_members(),
        })
    }
}

fn check_log(log: &DecodedLog, options: &ReplicaOptions, is_forced: bool) -> io::Result<()> {
    let (expected_cluster_id, expected_id) = (options.endpoint.get_cluster_id(), options.id);
    if let Some(Identity { cluster_id, replica_id }) = log.identity
        && (cluster_id, replica_id) != (expected_cluster_id, expected_id)
    {
        let message = format!(
            "the data directory belongs to replica {replica_id} of cluster {cluster_id}, expected \
             replica {expected_id} of cluster {expected_cluster_id}"
        );
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    }
    if log.is_damaged {
        tracing::warn!("part of the data directory is unreadable and must be copied from a peer");
    }
    if log.is_damaged && !is_forced && options.is_standalone {
        let message = "the data directory is damaged and there is no other replica; `recover \
                       --force` continues from its readable part";
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(())
}
