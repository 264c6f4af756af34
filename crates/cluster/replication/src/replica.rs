//! The handle through which the application uses a replica.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use openraft::ReadPolicy;
use openraft::errors::ClientWriteError;
use openraft::raft::linearizable_read::LinearizerOption;
use parking_lot::RwLock;
use shunter_defects::{Defect, is_enabled};
use shunter_encoding::encode_stored;
use shunter_transport::{Connection, Endpoint, Member, ReplicaId};
use tokio::sync::{Mutex, mpsc, oneshot, watch};
use tokio::time::timeout;

use crate::blob_store::{BlobId, BlobReference, format_blob_id};
use crate::disk::Disk;
use crate::error::ReplicaError;
use crate::health::{Health, Leadership, Phase, compute_contact_timeout, derive_health};
use crate::history::HistoryId;
use crate::node::Node;
use crate::proposals::{QueuedProposal, Responder, forward_proposals};
use crate::readiness::ReadinessChecker;
use crate::request_scope::{
    add_blob_pin, has_recent_confirmation, is_in_request_scope, record_confirmation,
};
use crate::space_check::write_checked_blob;
use crate::state_machine::{ApplyObserver, StateMachine};
use crate::types::{Proposal, Raft};
use crate::{membership, monitor, peer_server};

/// The largest encoded command. With a full batch before it, it still fits in a frame.
pub const MAX_COMMAND_BYTES: usize = 48 << 20;
const MAX_QUEUED_PROPOSALS: usize = 1 << 18;
const MAX_QUEUED_WORKERS: usize = 1 << 15;
pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// A stalled disk delays a shutdown by at most this.
const FINAL_FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

pub struct ReplicaOptions {
    pub id: ReplicaId,
    /// The address to bind for replicas and workers.
    pub listen_address: String,
    pub endpoint: Endpoint,
    pub disk: Arc<dyn Disk>,
    /// The members according to `cluster.toml`, which the recovery barrier polls besides those in
    /// the logs. Default: none.
    pub configured_members: Vec<Member>,
    /// Must differ between boots. Default: random.
    pub seed: u64,
    /// The growth of the log and the blobs after which a snapshot is taken. Default: 64 MiB.
    pub compaction_bytes: u64,
    /// How long a blob that nothing refers to yet is kept. Default: 10 minutes.
    pub blob_retention: Duration,
    /// There is no peer to repair a damaged directory from, so it is an error at once.
    pub is_standalone: bool,
    /// The number of replicas on the disk of this one, with itself. Default: 1.
    pub disk_replica_count: u64,
    /// A leader hands over if a majority shares another value. Default: none.
    pub api_token_hash: Option<shunter_transport::Reloading<[u8; 32]>>,
    /// Of the cluster's own API tokens, for [`StateMachine::permits_promotion`]. Default: none.
    pub accepted_token_hashes: Option<shunter_transport::Reloading<Vec<[u8; 32]>>>,
    /// For checkers. Default: none.
    pub observer: Option<ApplyObserver>,
}

impl ReplicaOptions {
    pub fn new(
        id: ReplicaId,
        listen_address: impl Into<String>,
        endpoint: Endpoint,
        disk: Arc<dyn Disk>,
    ) -> Self {
        Self {
            id,
            listen_address: listen_address.into(),
            endpoint,
            disk,
            configured_members: Vec::new(),
            seed: rand::random(),
            compaction_bytes: 64 << 20,
            blob_retention: Duration::from_secs(600),
            is_standalone: false,
            disk_replica_count: 1,
            api_token_hash: None,
            accepted_token_hashes: None,
            observer: None,
        }
    }
}

/// One replica of the state machine `M`. It runs until [`Self::shutdown`], a disk error, or an
/// override ([`Self::is_restart_required`]).
#[derive(Clone)]
pub struct Replica<M> {
    pub(crate) node: Arc<Node>,
    state: Arc<RwLock<M>>,
    proposals: mpsc::Sender<QueuedProposal>,
    workers: Arc<Mutex<mpsc::Receiver<Connection>>>,
    local_address: Arc<str>,
    readiness: Arc<ReadinessChecker>,
}

impl<M: StateMachine> Replica<M> {
    /// Loads the disk and listens. Recovery continues in the background.
    pub async fn start(options: ReplicaOptions, initial_state: M) -> io::Result<Self> {
        let state = Arc::new(RwLock::new(initial_state));
        let node = Arc::new(Node::load(&options, state.clone()).await?);
        let acceptor = options.endpoint.listen(&options.listen_address).await?;
        node.consume_override().await?;
        let local_address = acceptor.get_local_address().into();
        let (worker_sender, workers) = mpsc::channel(MAX_QUEUED_WORKERS);
        let (proposals, proposal_receiver) = mpsc::channel(MAX_QUEUED_PROPOSALS);
        node.spawn_task(peer_server::dispatch_connections(node.clone(), acceptor, worker_sender));
        node.spawn_task(forward_proposals(node.clone(), proposal_receiver));
        monitor::spawn_main_task(node.clone(), options.compaction_bytes);
        let (workers, readiness) = (Arc::new(Mutex::new(workers)), Arc::default());
        Ok(Self { node, state, proposals, workers, local_address, readiness })
    }

    pub fn get_id(&self) -> ReplicaId {
        self.node.id
    }

    /// Returns the id of the history that this replica runs in, or `None` while it recovers. Once
    /// set, it does not change: a replica adopts another history only at a start.
    pub fn get_history_id(&self) -> Option<HistoryId> {
        self.node.raft.get().map(|_| self.node.get_history_id())
    }

    /// Returns [`Self::get_history_id`], followed by the ids of that history's ancestors.
    pub fn list_history_ids(&self) -> Option<Vec<HistoryId>> {
        self.node
            .raft
            .get()
            .map(|_| self.node.storage.log.with_image(|image| image.history.list_ids()))
    }

    /// Returns whether the replica has stopped to pass the barrier again, as after an override. The caller must
    /// discard everything that it derived from the state, and start the replica again.
    pub fn is_restart_required(&self) -> bool {
        self.node.is_restart_required.load(Ordering::SeqCst)
    }

    /// Stops the replica with `cause`, and makes [`Self::is_restart_required`] true.
    pub fn request_restart(&self, cause: String) {
        self.node.request_restart(cause);
    }

    pub fn get_local_address(&self) -> &str {
        &self.local_address
    }

    /// Returns the next connection from a worker, on leaders and followers alike. Cancel safe.
    pub async fn accept_worker(&self) -> Connection {
        match self.workers.lock().await.recv().await {
            Some(connection) => connection,
            None => std::future::pending().await,
        }
    }

    /// Appends `command` to the log, in the order of the calls, whether or not the future is
    /// polled. The future resolves when the command is committed and applied, or leadership ends.
    /// The blobs of `command` must have been stored with [`Self::put_blob`] on this replica.
    pub fn propose(
        &self,
        command: M::Command,
    ) -> impl Future<Output = Result<M::Reply, ReplicaError>> + Send + use<M> {
        let (responder, completion) = Responder::complete_only();
        let (on_submitted, submission) = oneshot::channel();
        let enqueued = self.enqueue_proposal(&command, responder, on_submitted);
        let node = self.node.clone();
        async move {
            let term = enqueued?;
            submission.await.map_err(|_| explain_refusal(&node))?;
            match run_while_leading(&node, term, completion).await? {
                Ok(Ok(response)) => {
                    record_confirmation();
                    let reply = response.data.value.and_then(|reply| reply.downcast().ok());
                    Ok(*reply.expect("a command yields the reply type of its state machine"))
                }
                Ok(Err(ClientWriteError::ForwardToLeader(_))) => Err(explain_refusal(&node)),
                _ => Err(ReplicaError::OutcomeUnknown),
            }
        }
    }

    /// Returns the term in which the proposal was made.
    fn enqueue_proposal(
        &self,
        command: &M::Command,
        responder: Responder,
        on_submitted: oneshot::Sender<()>,
    ) -> Result<u64, ReplicaError> {
        let (_, term) = self.check_leading()?;
        let reject = ReplicaError::Rejected;
        let encoded = encode_stored(command).map_err(|error| reject(error.to_string()))?;
        if encoded.len() > MAX_COMMAND_BYTES {
            return Err(reject(format!(
                "command of {} bytes exceeds the limit of {MAX_COMMAND_BYTES} bytes",
                encoded.len()
            )));
        }
        let mut blobs: Vec<_> =
            M::list_command_blobs(command).into_iter().map(BlobReference::new).collect();
        for reference in &mut blobs {
            if !self.node.storage.blobs.pin_blob(reference) {
                return Err(reject(format!(
                    "blob {} is not stored",
                    format_blob_id(&reference.id)
                )));
            }
        }
        let proposal = Proposal { command: encoded.into(), blobs };
        self.proposals
            .try_send(QueuedProposal { proposal, responder, on_submitted })
            .map_err(|_| ReplicaError::NoQuorum)?;
        Ok(term)
    }

    /// Runs `read` on a state that includes every command acknowledged before this call. Only the
    /// leader answers, after a quorum has confirmed that it still leads.
    pub async fn read<T>(&self, read: impl FnOnce(&M) -> T) -> Result<T, ReplicaError> {
        if is_enabled(Defect::AnswerFromDeposedLeader)
            && self.node.raft.get().is_some_and(Raft::is_leader)
        {
            return Ok(self.with_state(read));
        }
        if !has_recent_confirmation(&self.node) {
            // Unboxed, this future exceeds the recursion limit in its deepest callers.
            Box::pin(confirm_leadership(&self.node)).await?;
            record_confirmation();
        }
        Ok(self.with_state(read))
    }

    /// Returns whether this replica can write, and is a voter in the history of a leader that a
    /// quorum has confirmed after this call began.
    pub async fn check_readiness(&self) -> bool {
        let health = self.get_health();
        matches!(health.phase, Phase::Leader | Phase::Follower)
            && health.reason.is_none()
            && self.readiness.check_readiness(&self.node).await
    }

    /// Runs `read` on this replica's state, which is committed but possibly stale. Commands wait
    /// meanwhile, and `read` must not call this method again.
    pub fn with_state<T>(&self, read: impl FnOnce(&M) -> T) -> T {
        read(&self.state.read())
    }

    pub fn watch_leadership(&self) -> watch::Receiver<Leadership> {
        self.node.leadership.subscribe()
    }

    pub fn watch_applied_index(&self) -> watch::Receiver<u64> {
        self.node.storage.applied_index.subscribe()
    }

    /// Returns the longest recent round trip to another replica, among those of up to 1.4 s.
    pub fn get_round_trip(&self) -> Duration {
        self.node.round_trips.get_maximum()
    }

    /// Returns whether no majority of the disks has space. The replica then accepts no workers.
    pub fn is_out_of_space(&self) -> bool {
        self.node.is_out_of_space()
    }

    pub fn get_health(&self) -> Health {
        derive_health(&self.node)
    }

    /// Stores `data` durably on this replica. A proposal that refers to it copies it to the others.
    /// With a stalled disk it fails as soon as this replica does not lead. It rejects a large blob
    /// for which no majority has the space.
    pub async fn put_blob(&self, data: Bytes) -> Result<BlobId, ReplicaError> {
        let (node, (sender, receiver)) = (self.node.clone(), oneshot::channel());
        // A request pins its blobs until it ends.
        let is_awaited = !is_in_request_scope();
        // A task of its own, so that a stalled write stays visible after its caller has given up.
        self.node.spawn_task(async move {
            let store_blob = async {
                let (reference, guard) = write_checked_blob(&node, data).await?;
                node.storage.blobs.retain_blob(&reference.id, node.blob_retention, is_awaited);
                Ok((reference, guard))
            };
            sender.send(store_blob.await).ok();
        });
        let wait_for_handover = async {
            self.node.disk.is_stalled.subscribe().wait_for(|is_stalled| *is_stalled).await.ok();
            self.watch_leadership().wait_for(|view| !view.is_leader).await.ok();
        };
        tokio::select! {
            biased;
            result = receiver => match result {
                Ok(result) => result.map(|(reference, guard)| {
                    let id = reference.id;
                    add_blob_pin(reference);
                    if let Some(guard) = guard {
                        guard.retain_until_proposal(&self.node);
                    }
                    id
                }),
                Err(_) => Err(explain_refusal(&self.node)),
            },
            () = wait_for_handover => Err(explain_refusal(&self.node)),
        }
    }

    pub fn contains_blob(&self, id: &BlobId) -> bool {
        self.node.storage.blobs.contains_blob(id)
    }

    /// Returns the length of a blob of this replica in bytes, without reading it.
    pub fn get_blob_size(&self, id: &BlobId) -> Option<u64> {
        self.node.storage.blobs.get_blob_size(id)
    }

    /// Returns a blob of this replica. Each call verifies the hash.
    pub async fn get_blob(&self, id: BlobId) -> Result<Bytes, ReplicaError> {
        self.node
            .storage
            .blobs
            .read_blob(id)
            .await
            .map_err(|error| convert_disk_error(&self.node, error))
    }

    /// Creates the cluster and waits for its first leader. Call it on one of `members`, all of
    /// which must be running and empty.
    pub async fn bootstrap(&self, members: Vec<Member>) -> Result<(), ReplicaError> {
        membership::bootstrap_cluster(&self.node, members).await
    }

    /// Makes the running replica `member` a voter, once it has copied the state. Safe to retry.
    pub async fn add_member(&self, member: Member) -> Result<(), ReplicaError> {
        let (raft, term) = self.check_leading()?;
        self.read(|_| ()).await?;
        run_while_leading(&self.node, term, membership::add_member(&self.node, raft, member))
            .await?
    }

    /// Removes replica `id`. Safe to retry. If `id` is the leader, it hands over the leadership
    /// and returns `NotLeader`.
    pub async fn remove_member(&self, id: ReplicaId) -> Result<(), ReplicaError> {
        let (raft, term) = self.check_leading()?;
        self.read(|_| ()).await?;
        let removal = membership::remove_member(&self.node, raft, id);
        if id == self.node.id {
            removal.await
        } else {
            run_while_leading(&self.node, term, removal).await?
        }
    }

    /// Returns when the replica has stopped, with the cause.
    pub async fn wait_for_failure(&self) -> ReplicaError {
        self.node.stop_signal.token.cancelled().await;
        explain_refusal(&self.node)
    }

    /// Stops the replica. Everything acknowledged is durable already, so this only records the
    /// commit point.
    pub async fn shutdown(&self) {
        if self.node.raft.initialized() {
            timeout(FINAL_FLUSH_TIMEOUT, self.node.storage.log.flush_log()).await.ok();
        }
        self.node.stop_signal.stop("shutdown was requested".to_owned());
        self.node.tasks.close();
        self.node.tasks.wait().await;
    }

    fn check_leading(&self) -> Result<(&Raft, u64), ReplicaError> {
        let Leadership { is_leader, term, .. } = *self.node.leadership.borrow();
        let raft = self.node.raft.get().filter(|_| is_leader);
        raft.map(|raft| (raft, term)).ok_or_else(|| explain_refusal(&self.node))
    }
}

pub(crate) fn convert_disk_error(node: &Node, error: io::Error) -> ReplicaError {
    node.stop_signal.get_error().unwrap_or(ReplicaError::Rejected(error.to_string()))
}

/// Succeeds once a quorum has confirmed that this replica leads, and it has applied all commits.
pub(crate) async fn confirm_leadership(node: &Node) -> Result<(), ReplicaError> {
    let is_leader = node.leadership.borrow().is_leader;
    let raft = node.raft.get().filter(|_| is_leader).ok_or_else(|| explain_refusal(node))?;
    // The confirming heartbeat may queue behind another, so it can take two round trips.
    let option = LinearizerOption::from(ReadPolicy::ReadIndex)
        .with_wait_timeout(compute_contact_timeout(node));
    match timeout(READ_TIMEOUT, raft.ensure_linearizable(option)).await {
        Ok(Ok(_)) => Ok(()),
        _ => Err(explain_refusal(node)),
    }
}

/// Returns why this replica did not accept a request.
fn explain_refusal(node: &Node) -> ReplicaError {
    let leader = node.leadership.borrow().leader.clone().filter(|leader| leader.id != node.id);
    match node.stop_signal.get_error() {
        Some(error) => error,
        None if node.raft.get().is_some_and(Raft::is_leader) => ReplicaError::NoQuorum,
        None => ReplicaError::NotLeader { leader },
    }
}

/// Waits for `operation`, which a cut-off leader would never finish, while `term` lasts.
async fn run_while_leading<T>(
    node: &Node,
    term: u64,
    operation: impl Future<Output = T>,
) -> Result<T, ReplicaError> {
    let mut leadership = node.leadership.subscribe();
    tokio::select! {
        biased;
        output = operation => Ok(output),
        _ = leadership.wait_for(|view| !view.is_leader || view.term != term) => {
            Err(ReplicaError::OutcomeUnknown)
        }
    }
}
