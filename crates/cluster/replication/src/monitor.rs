//! The main task of a replica: recovery, then Raft with its housekeeping.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{Config, SnapshotPolicy};
use tokio::time::{Instant, sleep, timeout};

use crate::address_check::watch_own_address;
use crate::api_tokens::watch_api_tokens;
use crate::disk_reports::watch_peer_disks;
use crate::elections::{ELECTION_DELAY_MS, run_elections};
use crate::full_disks::{has_space_for_snapshot, reclaim_space_after_shortages, watch_disk_space};
use crate::health::derive_leadership;
use crate::identity::detect_duplicate;
use crate::leader_health::{release_followers, watch_impairments, watch_sync_times};
use crate::membership::{complete_membership_change, resolve_learners};
use crate::node::Node;
use crate::peer_client::PeerClientFactory;
use crate::recovery::pass_barrier;
use crate::state_machine::Applier;
use crate::types::{Raft, SeededRuntime};

const HEARTBEAT_INTERVAL_MS: u64 = 100;
/// openraft refuses writes once the last acknowledgement of a quorum is this old. It exceeds
/// `MAX_ROUND_TRIP` by the way through openraft's queue.
const WRITE_LEASE_MS: u64 = 1750;
/// Contact times age without any event, so the leadership is also derived this often.
const LEADERSHIP_INTERVAL: Duration = Duration::from_millis(250);
const HOUSEKEEPING_INTERVAL: Duration = Duration::from_millis(500);
/// Lets a series of releases share one snapshot, and followers fetch the entries before their purge.
const RELEASE_DELAY: Duration = Duration::from_secs(5);

fn create_raft_config() -> Config {
    Config {
        heartbeat_interval: HEARTBEAT_INTERVAL_MS,
        election_timeout_min: ELECTION_DELAY_MS.start,
        election_timeout_max: WRITE_LEASE_MS,
        enable_elect: false,
        // For each step of a transfer. The receiver decodes the snapshot before it replies.
        install_snapshot_timeout: 80_000,
        enable_pre_vote: Some(true),
        // The log store limits batches by bytes, and `compact_storage` triggers snapshots by bytes.
        max_payload_entries: 16_384,
        snapshot_policy: SnapshotPolicy::Never,
        // The snapshot of a follower that lags by a few batches would cost far more than these.
        max_in_snapshot_log_to_keep: 256,
        backoff: Some("10ms 20ms ...200ms".to_owned()),
        // Restoring a large snapshot must not block votes and heartbeats.
        enable_unbounded_state_machine_buffer: Some(true),
        // Only after an operator's override can a follower have less than it acknowledged. The
        // default log filter reports each reversion.
        allow_log_reversion: Some(true),
        ..Config::default()
    }
}

/// Starts the task that runs the replica until it is stopped or fails.
pub(crate) fn spawn_main_task(node: Arc<Node>, compaction_bytes: u64) {
    let tasks = node.tasks.clone();
    tasks.spawn(async move {
        let log = &node.storage.log;
        // A task of its own, so that waking the writer polls nothing else.
        let writer_node = node.clone();
        node.spawn_task(async move {
            let node = writer_node;
            let writes = node.storage.log.write_batches(&*node.disk, node.get_identity());
            node.stop_signal.stop_on_error(writes.await).ok();
        });
        let disk = node.disk.clone();
        node.spawn_task(async move { disk.detect_stalls().await });
        let run = async {
            tokio::select! {
                biased;
                error = detect_duplicate(&node) => Err(error),
                result = run_replica(&node, compaction_bytes) => result,
            }
        };
        if let Some(Err(error)) = node.run_until_stopped(run).await {
            tracing::error!(%error, "this replica stops");
            node.stop_signal.stop(error.to_string());
        }
        node.leadership.send_modify(|view| (view.is_leader, view.leader) = (false, None));
        log.close_log();
        if let Some(raft) = node.raft.get() {
            raft.shutdown().await.ok();
        }
    });
}

async fn run_replica(node: &Arc<Node>, compaction_bytes: u64) -> io::Result<()> {
    pass_barrier(node).await?;
    let config = Arc::new(create_raft_config().validate().map_err(io::Error::other)?);
    let should_campaign = should_campaign_at_once(node);
    let network = PeerClientFactory(node.clone());
    let applier = Applier::new(node.storage.clone());
    let start = Raft::new(node.id, config, network, node.storage.log.clone(), applier);
    let raft = SeededRuntime::scope(node.seed, start).await.map_err(io::Error::other)?;
    node.raft.set(raft.clone()).ok();
    if should_campaign {
        raft.trigger().elect(true).await.map_err(io::Error::other)?;
    }
    tokio::select! {
        biased;
        error = publish_leadership(node, &raft) => Err(error),
        result = compact_storage(node, &raft, compaction_bytes) => result,
        () = complete_membership_change(node, &raft) => Ok(()),
        () = resolve_learners(node, &raft) => Ok(()),
        () = watch_impairments(node, &raft) => Ok(()),
        () = watch_sync_times(node, &raft) => Ok(()),
        () = watch_own_address(node, &raft) => Ok(()),
        () = watch_api_tokens(node, &raft) => Ok(()),
        () = release_followers(node, &raft) => Ok(()),
        () = run_elections(node, &raft) => Ok(()),
        () = watch_disk_space(node, &raft), if !node.is_standalone => Ok(()),
        () = watch_peer_disks(node), if !node.is_standalone => Ok(()),
        result = reclaim_space_after_shortages(node, &raft) => result,
    }
}

/// Saves the election timeout in a new cluster, where the lowest id campaigns. After a restart,
/// openraft does the same for the previous leader.
fn should_campaign_at_once(node: &Node) -> bool {
    let report = node.create_report();
    let was_leader_known = report.vote.is_some_and(|vote| vote.is_committed());
    let was_leader = report.vote.is_some_and(|vote| vote.leader_id().node_id == node.id);
    let is_only_voter = report.voter_sets.iter().flatten().all(|id| *id == node.id);
    (!was_leader_known || is_only_voter && !was_leader)
        && report.voter_sets.iter().flatten().min() == Some(&node.id)
}

/// Returns the error with which Raft stopped.
async fn publish_leadership(node: &Node, raft: &Raft) -> io::Error {
    let mut metrics = raft.metrics();
    loop {
        let leadership = match &*metrics.borrow_watched() {
            openraft::RaftMetrics { running_state: Err(error), .. } => {
                return io::Error::other(error.clone());
            }
            metrics => derive_leadership(node, metrics),
        };
        if leadership.leader.is_some() {
            *node.obstacle.lock() = None;
        }
        if *node.leadership.borrow() != leadership {
            let leader_id = leadership.leader.as_ref().map(|leader| leader.id);
            tracing::info!(term = leadership.term, ?leader_id, "leadership changed");
            node.leadership.send_replace(leadership);
        }
        if let Ok(Err(_)) = timeout(LEADERSHIP_INTERVAL, metrics.changed()).await {
            return io::Error::other("the Raft task ended");
        }
    }
}

/// Takes a snapshot when the log and the new blobs outweigh both `compaction_bytes` and the last
/// snapshot, which bounds the write amplification by 3. Removes unreferenced blobs.
///
/// Snapshots and entries pin blobs, so a command that releases some gets a snapshot and a purge.
async fn compact_storage(node: &Node, raft: &Raft, compaction_bytes: u64) -> io::Result<()> {
    let storage = &node.storage;
    let (mut snapshot_log_id, mut blob_bytes_at_snapshot) = (None, 0);
    let mut release = None;
    // An earlier boot may have ended within `RELEASE_DELAY`, for lack of the space that is released.
    let boot_index = storage.log.with_image(|image| image.get_last_log_id()).map(|id| id.index);
    loop {
        sleep(HOUSEKEEPING_INTERVAL).await;
        let blob_bytes = storage.blobs.get_written_bytes();
        let current_log_id = storage.log.with_image(|image| image.get_snapshot_log_id());
        if current_log_id != snapshot_log_id {
            (snapshot_log_id, blob_bytes_at_snapshot) = (current_log_id, blob_bytes);
        }
        let new_bytes =
            storage.log.get_bytes_since_snapshot() + blob_bytes - blob_bytes_at_snapshot;
        let has_new_state =
            *storage.applied_index.borrow() > snapshot_log_id.map_or(0, |id| id.index);
        let threshold_bytes = compaction_bytes.max(storage.snapshot_bytes.load(Ordering::Relaxed));
        if release.is_none() {
            let index = storage.release_index.swap(0, Ordering::Relaxed);
            let delay = if Some(index) <= boot_index { Duration::ZERO } else { RELEASE_DELAY };
            release = (index > 0).then(|| (index, Instant::now() + delay));
        }
        let due_index =
            release.filter(|&(_, due_at)| Instant::now() >= due_at).map(|(index, _)| index);
        let is_release_unsaved = due_index > snapshot_log_id.map(|id| id.index);
        if let Some(index) = due_index.filter(|_| !is_release_unsaved) {
            raft.trigger().purge_log(index).await.map_err(io::Error::other)?;
            release = None;
        }
        if (is_release_unsaved || has_new_state && new_bytes > threshold_bytes)
            && has_space_for_snapshot(node, |bytes| bytes).await
        {
            raft.trigger().snapshot().await.map_err(io::Error::other)?;
        }
        storage.blobs.collect_garbage(|_| storage.log.flush_log()).await?;
    }
}
