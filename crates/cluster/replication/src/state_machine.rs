//! The application's state machine, and its adapter to openraft.

use std::any::Any;
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use parking_lot::RwLock;
use serde::Serialize;
use serde::de::DeserializeOwned;
use shunter_encoding::{decode_stored, encode_stored, is_tagged};
use shunter_transport::{Member, run_blocking};
use tokio::sync::watch;

use crate::api_tokens::TokenHash;
use crate::blob_store::{BlobId, BlobReference, BlobStore};
use crate::history::HistoryId;
use crate::log_image::LogImage;
use crate::log_store::LogStore;
use crate::term_starts::TermStarts;
use crate::types::{
    ErasedReply, LogId, RaftSnapshot, Snapshot, SnapshotMeta, StoredMembership, Types,
};

/// A deterministic state machine. A snapshot is a clone that is serialized while commands go on.
pub trait StateMachine: Clone + Send + Sync + Serialize + DeserializeOwned + 'static {
    type Command: Serialize + DeserializeOwned + Send;
    type Reply: Send + Sync + 'static;

    fn apply(&mut self, command: Self::Command) -> Self::Reply;

    /// Applies a command of storage formats 2 to 4. In a log, those precede all other commands.
    fn apply_legacy_command(&mut self, _command: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Returns the blobs that every replica must hold before it acknowledges `command`.
    fn list_command_blobs(command: &Self::Command) -> Vec<BlobId>;

    /// Returns whether `command` may free so many blobs that it is worth a snapshot.
    fn releases_blobs(_command: &Self::Command) -> bool {
        false
    }

    /// Returns whether the command with this `reply` was refused, and so has released no blobs.
    fn is_refusal(_reply: &Self::Reply) -> bool {
        false
    }

    /// Returns whether `learner` may become a voter. Otherwise the leader removes it. The last argument is
    /// [`crate::ReplicaOptions::accepted_token_hashes`].
    fn permits_promotion(&self, _learner: &Member, _: HistoryId, _: &[[u8; 32]]) -> bool {
        true
    }

    /// Returns the blobs that the state refers to. Each was listed by an applied command.
    fn list_blobs(&self) -> Vec<BlobId>;

    /// Returns the blobs that this state still needs if a later state refers to `later_ids`: those
    /// that were superseded, as opposed to deleted. It may include any of `later_ids`.
    fn list_undeleted_blobs(&self, _later_ids: &BTreeSet<BlobId>) -> Vec<BlobId> {
        Vec::new()
    }

    fn encode_snapshot(&self) -> io::Result<Vec<u8>> {
        encode_stored(self)
    }

    fn decode_snapshot(data: &[u8]) -> io::Result<Self> {
        decode_stored(data)
    }
}

/// Receives the index and the encoded command of each entry before it is applied. Raft's own
/// entries have no command.
pub type ApplyObserver = Arc<dyn Fn(u64, Option<&[u8]>) + Send + Sync>;

type SerializeState = Box<dyn FnOnce() -> io::Result<(Vec<u8>, Vec<BlobId>)> + Send>;

/// A [`StateMachine`] without its type, so that Raft is compiled once.
pub(crate) trait ErasedState: Send + Sync {
    /// Returns the reply, and [`StateMachine::releases_blobs`] unless the command was refused.
    fn apply_command(&self, command: &[u8]) -> io::Result<(Box<dyn Any + Send + Sync>, bool)>;
    fn permits_promotion(&self, learner: &Member, id: HistoryId, hashes: &[TokenHash]) -> bool;
    fn capture_state(&self) -> SerializeState;
    fn restore_state(&self, data: &[u8]) -> io::Result<()>;
    /// [`StateMachine::list_undeleted_blobs`] at the end of `log`. `self` is the initial state.
    fn list_undeleted_blobs(
        &self,
        snapshot: Option<&[u8]>,
        log: &LogImage,
        later_ids: &BTreeSet<BlobId>,
    ) -> io::Result<Vec<BlobId>>;
}

impl<M: StateMachine> ErasedState for RwLock<M> {
    fn apply_command(&self, command: &[u8]) -> io::Result<(Box<dyn Any + Send + Sync>, bool)> {
        if !is_tagged(command) {
            self.write().apply_legacy_command(command)?;
            return Ok((Box::new(()), false));
        }
        let command = decode_stored(command)?;
        let releases_blobs = M::releases_blobs(&command);
        let reply = self.write().apply(command);
        let is_refused = M::is_refusal(&reply);
        Ok((Box::new(reply), releases_blobs && !is_refused))
    }

    fn list_undeleted_blobs(
        &self,
        snapshot: Option<&[u8]>,
        log: &LogImage,
        later_ids: &BTreeSet<BlobId>,
    ) -> io::Result<Vec<BlobId>> {
        let initial_state = self.read().clone();
        Ok(replay_log(initial_state, snapshot, log)?.list_undeleted_blobs(later_ids))
    }

    fn permits_promotion(&self, learner: &Member, id: HistoryId, hashes: &[TokenHash]) -> bool {
        self.read().permits_promotion(learner, id, hashes)
    }

    fn capture_state(&self) -> SerializeState {
        let state = self.read().clone();
        Box::new(move || Ok((state.encode_snapshot()?, state.list_blobs())))
    }

    fn restore_state(&self, data: &[u8]) -> io::Result<()> {
        let state = M::decode_snapshot(data)?;
        // The old state is freed after the lock is released.
        let _old_state = std::mem::replace(&mut *self.write(), state);
        Ok(())
    }
}

/// Returns the state after all entries of `log`, whose snapshot has the contents `snapshot`.
pub(crate) fn replay_log<M: StateMachine>(
    initial_state: M,
    snapshot: Option<&[u8]>,
    log: &LogImage,
) -> io::Result<M> {
    let mut state = snapshot.map_or(Ok(initial_state), M::decode_snapshot)?;
    for entry in &log.entries {
        if let EntryPayload::Normal(proposal) = &entry.payload {
            match is_tagged(&proposal.command) {
                true => _ = state.apply(decode_stored(&proposal.command)?),
                false => state.apply_legacy_command(&proposal.command)?,
            }
        }
    }
    Ok(state)
}

/// Returns the contents of the snapshot of `log`, if it has one.
pub(crate) async fn read_snapshot(
    log: &LogImage,
    blobs: &BlobStore,
) -> io::Result<Option<bytes::Bytes>> {
    match &log.snapshot {
        Some(snapshot) => blobs.read_blob(snapshot.state.id).await.map(Some),
        None => Ok(None),
    }
}

/// The parts of a replica that applying entries and building snapshots use.
#[derive(Clone)]
pub(crate) struct Storage {
    pub state: Arc<dyn ErasedState>,
    pub observer: Option<ApplyObserver>,
    pub log: LogStore,
    pub blobs: Arc<BlobStore>,
    pub applied_index: watch::Sender<u64>,
    /// The size of the last snapshot built in this boot.
    pub snapshot_bytes: Arc<AtomicU64>,
    /// The last applied entry that releases blobs, or 0 once the compaction has taken note of it.
    pub release_index: Arc<AtomicU64>,
}

impl Storage {
    /// `data` is the state of `snapshot`. The previous snapshot keeps its copy while the log names it.
    async fn save_snapshot(&self, snapshot: Snapshot, data: bytes::Bytes) -> io::Result<()> {
        let id = snapshot.state.id;
        self.log.save_snapshot(snapshot).await?;
        if self.log.with_image(|image| image.snapshot.as_ref().is_some_and(|s| s.state.id == id)) {
            self.blobs.write_snapshot_copy(id, data).await;
        }
        Ok(())
    }
}

pub(crate) struct Applier {
    storage: Storage,
    meta: SnapshotMeta,
    term_starts: TermStarts,
}

impl Applier {
    pub fn new(storage: Storage) -> Self {
        Self { storage, meta: SnapshotMeta::default(), term_starts: TermStarts::default() }
    }

    fn publish_applied_index(&self) {
        self.storage.applied_index.send_replace(self.meta.last_log_id.map_or(0, |id| id.index));
    }
}

impl RaftStateMachine<Types> for Applier {
    type SnapshotData = Snapshot;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        Ok((self.meta.last_log_id, self.meta.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.meta.last_log_id = Some(entry.log_id);
            self.term_starts.record_entry(entry.log_id);
            if let Some(observer) = &self.storage.observer {
                let command = match &entry.payload {
                    EntryPayload::Normal(proposal) => Some(&proposal.command[..]),
                    _ => None,
                };
                observer(entry.log_id.index, command);
            }
            let reply = match entry.payload {
                EntryPayload::Blank => None,
                EntryPayload::Normal(proposal) => {
                    self.storage.blobs.mark_blobs_committed(&proposal.blobs);
                    let (reply, releases_blobs) =
                        self.storage.state.apply_command(&proposal.command)?;
                    if releases_blobs {
                        self.storage.release_index.store(entry.log_id.index, Ordering::Relaxed);
                    }
                    Some(reply)
                }
                EntryPayload::Membership(membership) => {
                    self.meta.last_membership =
                        StoredMembership::new(Some(entry.log_id), membership);
                    None
                }
            };
            if let Some(responder) = responder {
                responder.send(ErasedReply { value: reply });
            }
            // A long backlog must not keep heartbeats off this thread.
            tokio::task::consume_budget().await;
        }
        self.publish_applied_index();
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        let state = self.storage.state.clone();
        let serialize_state = Some(run_blocking(move || state.capture_state()).await);
        let serialize_state = parking_lot::Mutex::new(serialize_state);
        SnapshotBuilder {
            storage: self.storage.clone(),
            meta: self.meta.clone(),
            term_starts: self.term_starts.clone(),
            serialize_state,
        }
    }

    async fn install_snapshot(&mut self, _: &SnapshotMeta, snapshot: Snapshot) -> io::Result<()> {
        let data = self.storage.blobs.read_blob(snapshot.state.id).await?;
        let (state, restored_data) = (self.storage.state.clone(), data.clone());
        run_blocking(move || state.restore_state(&restored_data)).await?;
        self.storage.blobs.mark_blobs_committed(&snapshot.blobs);
        (self.meta, self.term_starts) = (snapshot.meta.clone(), snapshot.list_term_starts());
        self.publish_applied_index();
        self.storage.save_snapshot(snapshot, data).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<RaftSnapshot>> {
        let snapshot = self.storage.log.with_image(|image| image.snapshot.clone());
        Ok(snapshot.map(Snapshot::into_raft_snapshot))
    }
}

pub(crate) struct SnapshotBuilder {
    storage: Storage,
    meta: SnapshotMeta,
    term_starts: TermStarts,
    /// The mutex only makes the builder `Sync`.
    serialize_state: parking_lot::Mutex<Option<SerializeState>>,
}

impl RaftSnapshotBuilder<Types> for SnapshotBuilder {
    type SnapshotData = Snapshot;

    async fn build_snapshot(&mut self) -> io::Result<RaftSnapshot> {
        let serialize_state = self.serialize_state.get_mut().take();
        let (data, blob_ids) =
            run_blocking(serialize_state.expect("a builder builds one snapshot")).await?;
        self.storage.snapshot_bytes.store(data.len() as u64, Ordering::Relaxed);
        let mut blobs: Vec<_> = blob_ids.into_iter().map(BlobReference::new).collect();
        // The previous snapshot and the log still pin these. One can be missing only if a later
        // entry releases it, or if an override found it on no replica.
        blobs.retain_mut(|reference| self.storage.blobs.pin_blob(reference));
        let data = bytes::Bytes::from(data);
        let state = self.storage.blobs.write_blob(data.clone()).await?;
        let (meta, term_starts) = (self.meta.clone(), self.term_starts.clone());
        let snapshot = Snapshot { meta, state, blobs, term_starts };
        self.storage.save_snapshot(snapshot.clone(), data).await?;
        Ok(snapshot.into_raft_snapshot())
    }
}
