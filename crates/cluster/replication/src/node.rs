//! The state that the tasks of one replica share, and how it is loaded from the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use shunter_defects::{Defect, is_enabled};
use shunter_transport::{Endpoint, Member, ReplicaId, run_blocking};
use tokio::sync::{SetOnce, watch};
use tokio::time::Instant;
use tokio_util::task::TaskTracker;

use crate::admission::Admissions;
use crate::api_tokens::TokenHash;
use crate::barrier::{Obstacle, Report, is_majority};
use crate::blob_store::{BlobStore, is_partial_blob};
use crate::disk::{Disk, TEMPORARY_PREFIX, replace_file};
use crate::disk_monitor::MonitoredDisk;
use crate::error::StopSignal;
use crate::health::Leadership;
use crate::history::{History, HistoryId};
use crate::leader_health::Impairment;
use crate::log_format::{
    ADMISSIONS_FILE_NAME, DecodedLog, Identity, LOG_END_FILE_NAME, LOG_FILE_NAME,
    decode_admissions, decode_log, decode_log_end, encode_frame,
};
use crate::log_image::LogImage;
use crate::log_store::LogStore;
use crate::released_blobs::{list_released_blobs, parse_tombstone_name};
use crate::replica::ReplicaOptions;
use crate::round_trips::RoundTrips;
use crate::rpc_timeout::ResponseTime;
use crate::space_check::CheckedBlobs;
use crate::state_machine::{ErasedState, Storage};
use crate::transfer_failures::TransferFailures;
use crate::types::{LogId, Metrics, Raft};

/// The operator's override of the recovery barrier, valid for one boot.
pub(crate) const FORCE_FILE_NAME: &str = "force-recovery";
/// The contents of that file for a restore. It is empty for any other override.
pub(crate) const RESTORE_MARKER: &[u8] = b"restore\n";

/// The progress of one boot through the recovery barrier.
#[derive(Clone, Copy, Default)]
pub(crate) struct BarrierState {
    /// A plan is valid only while this keeps the value from before its first request.
    pub fence_count: u64,
    pub is_passed: bool,
}

pub(crate) struct Node {
    pub id: ReplicaId,
    /// The seed of this boot, which also identifies it.
    pub seed: u64,
    pub endpoint: Endpoint,
    pub disk: Arc<MonitoredDisk>,
    pub is_standalone: bool,
    pub disk_replica_count: u64,
    pub api_token_hash: Option<shunter_transport::Reloading<TokenHash>>,
    pub accepted_token_hashes: Option<shunter_transport::Reloading<Vec<TokenHash>>>,
    /// The replicas, this one included, that started on a full disk and have reported no space since.
    /// Each has the time at which this replica learned that.
    pub full_disk_ids: Mutex<BTreeMap<ReplicaId, Instant>>,
    /// The replicas whose disks were full at their last check. Only a leader checks those of its peers.
    pub filled_disk_ids: Mutex<BTreeSet<ReplicaId>>,
    /// Held while a snapshot may draw from the reserve, which then stays open.
    pub reserve_lock: tokio::sync::Mutex<()>,
    /// The software version of each replica that has connected to this one.
    pub peer_versions: Mutex<BTreeMap<ReplicaId, String>>,
    pub storage: Storage,
    pub blob_retention: Duration,
    pub checked_blobs: CheckedBlobs,
    /// The members in `cluster.toml`.
    configured_members: BTreeMap<ReplicaId, Member>,
    pub barrier: watch::Sender<BarrierState>,
    /// Set once the replica is past the recovery barrier.
    pub raft: SetOnce<Raft>,
    pub leadership: watch::Sender<Leadership>,
    /// The node addresses of the replicas to ask during recovery.
    pub contacts: watch::Sender<BTreeMap<ReplicaId, String>>,
    /// The boot that last answered a poll at the address of each replica.
    pub peer_boot_ids: Mutex<BTreeMap<ReplicaId, u64>>,
    /// This replica's address in the newest log that it has polled.
    pub claimed_address: Mutex<Option<String>>,
    pub peer_response_times: Mutex<BTreeMap<ReplicaId, ResponseTime>>,
    pub round_trips: RoundTrips,
    pub transfer_failures: TransferFailures,
    /// The contents of [`ADMISSIONS_FILE_NAME`]. Held while that file is written.
    saved_admissions: tokio::sync::Mutex<Admissions>,
    /// Why the recovery barrier has not been passed, or why the leader is refused.
    pub obstacle: Mutex<Option<Obstacle>>,
    /// Each vote request in progress holds a clone.
    pub pending_votes: Arc<()>,
    pub impairment: Mutex<Option<Impairment>>,
    /// Another node has connected since `address_check.rs` last cleared this.
    pub has_accepted_connection: AtomicBool,
    /// When each replica last announced that it hands the leadership over.
    pub handover_times: Mutex<BTreeMap<ReplicaId, Instant>>,
    /// The last term that this replica handed over, and when it may campaign again in that term.
    pub handover_deadline: Mutex<Option<(u64, Instant)>>,
    /// Held while the log is replaced, which both recovery and the bootstrap do.
    pub image_lock: tokio::sync::Mutex<()>,
    /// Held from a bootstrap's first check until it has written the log.
    pub bootstrap_lock: tokio::sync::Mutex<()>,
    pub is_damaged: AtomicBool,
    /// [`DecodedLog::replayable_image`], until the barrier is passed.
    pub replayable_image: Mutex<Option<LogImage>>,
    pub is_forced: AtomicBool,
    pub is_stopping: AtomicBool,
    /// The override continues from this replica's log, even if others are more recent.
    pub is_restoring: bool,
    /// The restore has met a running cluster, so this boot never passes the barrier.
    pub is_restore_refused: AtomicBool,
    /// The boots that may join the history that this boot's override began.
    pub fenced_boot_ids: Mutex<BTreeSet<u64>>,
    /// [`Report::discarded_logs`], from the poll round of the restore's latest plan.
    pub discarded_logs: Mutex<Vec<(History, LogId)>>,
    pub is_restart_required: AtomicBool,
    pub stop_signal: StopSignal,
    pub tasks: TaskTracker,
}

/// Reads the usable part of a data directory without changing it. With `is_last_copy`, the log
/// keeps its references to missing blobs, instead of ending before the first one.
pub(crate) async fn load_directory(
    disk: Arc<dyn Disk>,
    file_names: &[String],
    stop_signal: StopSignal,
    is_last_copy: bool,
) -> io::Result<(DecodedLog, BlobStore)> {
    let mut log = DecodedLog::default();
    if file_names.iter().any(|name| name == LOG_FILE_NAME) {
        let file = disk.read_file(LOG_FILE_NAME).await?;
        log = run_blocking(move || decode_log(&file)).await?;
    }
    if file_names.iter().any(|name| name == LOG_END_FILE_NAME)
        && let Some(end_log_id) = decode_log_end(&disk.read_file(LOG_END_FILE_NAME).await?)?
    {
        log.is_damaged |= log.image.get_last_log_id() < end_log_id;
        // A torn write follows the recorded entry directly.
        log.may_be_truncated &= end_log_id.is_none() || end_log_id < log.image.get_last_log_id();
    } else {
        log.may_be_truncated = true;
    }
    let snapshot_id = log.image.snapshot.as_ref().map(|snapshot| snapshot.state.id);
    let blobs = BlobStore::open(disk, file_names, snapshot_id, stop_signal).await?;
    let released_ids = list_released_blobs(file_names);
    let is_retained = |id: &_| !released_ids.contains(id) || blobs.contains_blob(id);
    log.image.retain_blobs(log.image.get_last_log_id(), is_retained);
    if !log.image.pin_replayable_part(&blobs) {
        log.is_damaged = true;
        if !is_last_copy {
            log.replayable_image = Some(log.image.clone());
            log.image.pin_or_truncate(&blobs);
        }
    }
    Ok((log, blobs))
}

/// Fails unless `log` is a complete backup. A restore erases every other copy of what it lacks.
pub(crate) fn check_backup(log: &DecodedLog) -> io::Result<()> {
    if log.is_damaged || log.may_be_truncated {
        let message = "the backup is damaged or incomplete, and a restore would erase the disks of \
                       the other replicas. Use another backup. Or run `recover --force` on this \
                       one and start it after all other replicas, which continues from the most \
                       recent log among them. A backup of format 2 or 3 has no file `log-end`; if \
                       `recover` lists its latest job, add --confirm-complete";
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(())
}

/// Returns the `configured_ids` that are taken for members whose removal the snapshot of `image`, of
/// format 2 or 3, conceals. The upgraded log records them, and the barrier does not wait for them.
///
/// They may instead have been added after this disk was copied. So the members of `image`, for which
/// the barrier does wait, must be a majority of `configured_ids`.
fn infer_former_members(image: &LogImage, configured_ids: &BTreeSet<ReplicaId>) -> Vec<ReplicaId> {
    let snapshot = image.snapshot.as_ref();
    let membership_log_id = snapshot.and_then(|snapshot| *snapshot.meta.last_membership.log_id());
    let member_ids: Vec<_> = image.list_members().into_keys().collect();
    if membership_log_id.is_none_or(|log_id| log_id.index == 0)
        || !is_majority(&member_ids, configured_ids)
    {
        return Vec::new();
    }
    let issued_ids = 1..image.known_member_ids.last().copied().unwrap_or(0);
    configured_ids.iter().copied().filter(|id| issued_ids.contains(id)).collect()
}

/// Reads the file of a pending override.
pub(crate) async fn is_restore_requested(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.read_file(FORCE_FILE_NAME).await? == RESTORE_MARKER)
}

impl Node {
    pub async fn load(options: &ReplicaOptions, state: Arc<dyn ErasedState>) -> io::Result<Self> {
        let (disk, stop_signal) =
            (Arc::new(MonitoredDisk::new(options.disk.clone())), StopSignal::default());
        let file_names = disk.list_files().await?;
        let is_forced = file_names.iter().any(|name| name == FORCE_FILE_NAME);
        let is_restoring = is_forced && is_restore_requested(&*disk).await?;
        let (mut log, mut blobs) =
            load_directory(disk.clone(), &file_names, stop_signal.clone(), is_forced).await?;
        check_log(&log, options, is_forced)?;
        if is_restoring {
            check_backup(&log)?;
        }
        for name in file_names.iter().filter(|name| is_temporary_file(name)) {
            disk.remove_file(name).await?;
        }
        blobs.repair_snapshot().await?;
        let storage = Storage {
            state,
            observer: options.observer.clone(),
            log: LogStore::default(),
            blobs: Arc::new(blobs),
            applied_index: Default::default(),
            snapshot_bytes: Default::default(),
            release_index: Default::default(),
        };
        let configured_members: BTreeMap<_, _> =
            options.configured_members.iter().map(|member| (member.id, member.clone())).collect();
        if log.lacks_former_members {
            let configured_ids = configured_members.keys().copied().collect();
            let former_ids = infer_former_members(&log.image, &configured_ids);
            log.image.known_member_ids.extend(former_ids);
        }
        storage.log.replace_image(log.image);
        let mut saved_admissions = Admissions::default();
        if file_names.iter().any(|name| name == ADMISSIONS_FILE_NAME) {
            saved_admissions = decode_admissions(&disk.read_file(ADMISSIONS_FILE_NAME).await?)?;
            storage.log.merge_admissions(&saved_admissions);
        }
        let mut full_disk_ids = BTreeMap::new();
        if !options.is_standalone && disk.is_full().await {
            tracing::warn!("the disk is full; `shunter delete` frees the space of a job");
            full_disk_ids.insert(options.id, Instant::now());
        }
        Ok(Self {
            id: options.id,
            seed: options.seed,
            endpoint: options.endpoint.clone(),
            disk,
            is_standalone: options.is_standalone,
            disk_replica_count: options.disk_replica_count,
            api_token_hash: options.api_token_hash.clone(),
            accepted_token_hashes: options.accepted_token_hashes.clone(),
            full_disk_ids: full_disk_ids.into(),
            filled_disk_ids: Default::default(),
            reserve_lock: Default::default(),
            peer_versions: BTreeMap::from([(options.id, env!("CARGO_PKG_VERSION").to_owned())])
                .into(),
            storage,
            blob_retention: options.blob_retention,
            checked_blobs: Default::default(),
            configured_members,
            barrier: Default::default(),
            raft: SetOnce::new(),
            leadership: Default::default(),
            contacts: Default::default(),
            peer_boot_ids: Default::default(),
            claimed_address: Default::default(),
            peer_response_times: Default::default(),
            round_trips: Default::default(),
            transfer_failures: Default::default(),
            saved_admissions: saved_admissions.into(),
            obstacle: Default::default(),
            pending_votes: Default::default(),
            impairment: Default::default(),
            has_accepted_connection: Default::default(),
            handover_times: Default::default(),
            handover_deadline: Default::default(),
            image_lock: Default::default(),
            bootstrap_lock: Default::default(),
            is_damaged: log.is_damaged.into(),
            replayable_image: log.replayable_image.into(),
            is_forced: is_forced.into(),
            is_stopping: false.into(),
            is_restoring,
            is_restore_refused: Default::default(),
            fenced_boot_ids: Default::default(),
            discarded_logs: Default::default(),
            is_restart_required: Default::default(),
            stop_signal,
            tasks: TaskTracker::new(),
        })
    }

    /// Removes the file of the override durably, so that it applies to this boot only.
    pub async fn consume_override(&self) -> io::Result<()> {
        if self.is_forced.load(Ordering::SeqCst) {
            // Only a rename syncs the directory.
            let temporary_name = format!("{TEMPORARY_PREFIX}{FORCE_FILE_NAME}");
            self.disk.rename_file(FORCE_FILE_NAME, &temporary_name).await?;
            self.disk.remove_file(&temporary_name).await?;
        }
        Ok(())
    }

    /// Makes the admission of replica `id` durable. A disk error stops the replica.
    pub async fn save_admission(&self, history_id: HistoryId, id: ReplicaId) -> io::Result<()> {
        let mut saved = self.saved_admissions.lock().await;
        if let Some(error) = self.stop_signal.get_error() {
            return Err(io::Error::other(error));
        }
        let current = self.storage.log.get_admissions();
        if saved.get_admission(history_id, id) != current.get_admission(history_id, id) {
            self.open_reserve_if_full().await;
            let write =
                replace_file(&*self.disk, ADMISSIONS_FILE_NAME, encode_frame(&current).into());
            self.stop_signal.stop_on_error(write.await)?;
            *saved = current;
        }
        Ok(())
    }

    pub fn get_history_id(&self) -> HistoryId {
        self.storage.log.with_image(|image| image.history.get_id())
    }

    pub fn get_history(&self) -> History {
        self.storage.log.with_image(|image| image.history.clone())
    }

    /// Makes the recovery barrier start over. Returns false if it is passed already.
    pub fn discard_plan(&self) -> bool {
        self.barrier.send_if_modified(|state| {
            state.fence_count += 1;
            !state.is_passed
        })
    }

    /// Stops the replica, so that its next boot passes the barrier again.
    pub fn request_restart(&self, cause: String) {
        self.is_restart_required.store(true, Ordering::SeqCst);
        self.stop_signal.stop(cause);
    }

    /// Publishes `obstacle`, and logs it unless it is the current one.
    pub fn report_obstacle(&self, obstacle: Obstacle) {
        if self.obstacle.lock().replace(obstacle.clone()).as_ref() != Some(&obstacle) {
            tracing::warn!("{obstacle}");
        }
    }

    pub fn get_identity(&self) -> Identity {
        Identity { cluster_id: self.endpoint.get_cluster_id(), replica_id: self.id }
    }

    /// Runs `task` until it ends or the replica stops.
    pub fn spawn_task(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        let node = self.clone();
        self.tasks.spawn(async move { node.run_until_stopped(task).await });
    }

    /// Returns `None` if the replica stops first. A panic of `task` stops it for a restart, since it would
    /// otherwise stay a member, or the leader, without that task.
    pub async fn run_until_stopped<T>(&self, task: impl Future<Output = T>) -> Option<T> {
        let task = AssertUnwindSafe(task).catch_unwind();
        let result = self.stop_signal.token.run_until_cancelled(task).await?;
        result.inspect_err(|_| self.request_restart("a task of the replica panicked".into())).ok()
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
        self.has_voter(self.id)
    }

    pub fn has_voter(&self, voter_id: ReplicaId) -> bool {
        self.storage.log.with_image(|image| {
            let memberships = image.list_memberships();
            memberships.first().is_some_and(|newest| newest.voter_ids().any(|id| id == voter_id))
        })
    }

    pub fn create_report(&self) -> Report {
        // These change after the log is replaced, so they are read first, in the reverse order.
        let is_bootstrapping = self.bootstrap_lock.try_lock().is_err();
        let is_damaged = self.is_damaged.load(Ordering::SeqCst);
        let is_forced = self.is_forced.load(Ordering::SeqCst);
        let fenced_boot_ids = self.fenced_boot_ids.lock().clone();
        let has_passed_barrier = self.barrier.borrow().is_passed;
        let is_leader = self.leadership.borrow().is_leader;
        let describe_image = |image: &LogImage| Report {
            boot_id: self.seed,
            history: image.history.clone(),
            vote: image.vote,
            last_log_id: image.get_last_log_id(),
            committed: image.committed,
            term_starts: image.list_term_starts(),
            is_damaged,
            is_forced,
            is_bootstrapping,
            has_passed_barrier,
            is_leader,
            sync_times: *self.disk.sync_times.lock(),
            is_disk_stalled: *self.disk.is_stalled.borrow(),
            is_disk_full: self.is_disk_full(),
            has_disk_filled: self.filled_disk_ids.lock().contains(&self.id),
            is_stopping: self.is_stopping.load(Ordering::SeqCst),
            is_fenced: false,
            restarted_logs: BTreeMap::new(),
            fenced_boot_ids: fenced_boot_ids.clone(),
            discarded_logs: match fenced_boot_ids.is_empty() {
                true => Vec::new(),
                false => self.discarded_logs.lock().clone(),
            },
            voter_sets: (image.list_memberships().first())
                .map_or(Vec::new(), |newest| newest.get_joint_config().clone()),
            members: image.list_members(),
            admissions: image.admissions.clone(),
            known_member_ids: image.known_member_ids.clone(),
            configured_members: match has_passed_barrier
                || is_enabled(Defect::IgnoreConfiguredMembers)
            {
                true => BTreeMap::new(),
                false => self.configured_members.clone(),
            },
            with_replayable_log: None,
        };
        let with_replayable_log =
            self.replayable_image.lock().as_ref().map(|image| describe_image(image).into());
        Report { with_replayable_log, ..self.storage.log.with_image(describe_image) }
    }
}

/// Returns whether `name` is an incomplete file of a replica. The directory may hold others.
fn is_temporary_file(name: &str) -> bool {
    name.strip_prefix(TEMPORARY_PREFIX).is_some_and(|name| {
        [LOG_FILE_NAME, LOG_END_FILE_NAME, ADMISSIONS_FILE_NAME, FORCE_FILE_NAME].contains(&name)
            || is_partial_blob(name)
            || parse_tombstone_name(name).is_some()
    })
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
