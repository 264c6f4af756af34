//! One task for each connection from a worker. It does the TLS and the encoding, in parallel with
//! the scheduler.

use std::{
    io,
    iter::{from_fn, once},
    time::Duration,
};

use futures::future::OptionFuture;
use shunter_ledger::{
    Action, BlobHash, Ledger, ModelReplacement, Preparation, Reply, RootPart, RunId,
};
use shunter_protocol::{
    Admission, AssumedState, BlobSource, LeaderIdentity, Pacing, Registration, Request,
    ToCoordinator, ToWorker,
};
use shunter_scheduler::{Departure, find_state_mismatch};
use shunter_transport::{Connection, Input};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, timeout, timeout_at},
};

use crate::{
    Coordinator, CoordinatorError,
    term::{TermHandle, WorkerEvent},
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a follower keeps a worker waiting for the result of an election.
const ELECTION_WAIT: Duration = Duration::from_secs(2);
/// A worker that falls this far behind is disconnected.
const MAX_QUEUED_MESSAGES: usize = 4096;
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// A worker's heartbeats wait behind a long upload, so this many bytes count as one.
const BYTES_PER_HEARTBEAT: usize = 16 << 10;
/// A commit mark accompanies another message, at most this often.
const MARK_INTERVAL: Duration = Duration::from_millis(400);
const MAX_INLINE_BLOB_BYTES: usize = 64 << 10;

pub(crate) async fn accept_workers(coordinator: Coordinator) {
    let mut tasks = JoinSet::new();
    loop {
        tokio::select! {
            biased;
            Some(result) = tasks.join_next() => {
                if let Ok(Err(error)) = result {
                    tracing::debug!(%error, "a worker connection ended");
                }
            }
            connection = coordinator.get_replica().accept_worker() => {
                tasks.spawn(serve_connection(coordinator.clone(), connection));
            }
        }
    }
}

async fn serve_connection(coordinator: Coordinator, mut connection: Connection) -> io::Result<()> {
    match timeout(REQUEST_TIMEOUT, connection.reader.receive()).await?? {
        Request::OpenLink { .. } => Err(io::ErrorKind::Unsupported.into()),
        Request::Join { avoided_address, assumed_state, commit_mark } => {
            let term = wait_for_leader(&coordinator, avoided_address).await;
            let leader = coordinator.get_replica().watch_leadership().borrow().leader.clone();
            let mut admission = Admission {
                leader_identity: None,
                state_mismatch: None,
                member_addresses: coordinator.list_member_addresses(),
                leader_address: leader.map(|leader| leader.address),
            };
            let history_id = coordinator.get_replica().get_history_id();
            let Some((term, history_id)) = term.zip(history_id.map(|id| id.0)) else {
                return connection.writer.send(&admission).await;
            };
            if let Some(mark) = commit_mark {
                let check = coordinator.check_commit_mark(&mark, "a worker");
                Box::pin(check).await.map_err(io::Error::other)?;
            }
            let boot_id = coordinator.shared.boot_id;
            admission.leader_identity = Some(LeaderIdentity { history_id, boot_id });
            if let Some(assumed_state) = assumed_state {
                let comparison = compare_state(&coordinator, &assumed_state, history_id);
                admission.state_mismatch = Box::pin(comparison).await.map_err(io::Error::other)?;
            }
            connection.writer.send(&admission).await?;
            serve_worker(&coordinator, &term, connection, admission.member_addresses).await
        }
        Request::CommitRoot { boot_id, .. }
        | Request::StoreCertificate { boot_id, .. }
        | Request::SubmitPresolve { boot_id, .. }
        | Request::ReplaceModel { boot_id, .. }
        | Request::TakeProgram { boot_id, .. }
            if boot_id != coordinator.shared.boot_id =>
        {
            Err(io::Error::other("another process has admitted the sender of this blob"))
        }
        Request::StoreCertificate { is_durable, .. } => {
            coordinator.hold_blob(connection, is_durable).await
        }
        Request::TakeProgram { id, .. } => {
            coordinator.shared.remote_programs.accept_connection(id, connection);
            Ok(())
        }
        Request::FetchBlob(hash) => coordinator.serve_blob(hash, &mut connection.writer).await,
        Request::CommitRoot { run_id, kind, version, bound, .. } => {
            let served_blobs = &coordinator.shared.served_blobs;
            let (packed, blob, permit) = served_blobs.receive_blob(&mut connection.reader).await?;
            let blob = coordinator.put_blob(blob).await.map_err(io::Error::other)?;
            served_blobs.insert_blob(packed);
            drop(permit);
            // A later run of the job can have another presolved model.
            let get_epoch =
                |ledger: &Ledger| Some(ledger.get_job(run_id.job_id).ok()?.record.epoch);
            if coordinator.read_local(get_epoch) != Some(run_id.epoch) {
                return connection.writer.send(&false).await;
            }
            let action = Action::CommitRoot(run_id.job_id, kind, RootPart { version, blob, bound });
            let is_taken = match coordinator.propose_in_run(Some(run_id), action).await {
                Err(CoordinatorError::Ledger(_)) => false,
                reply => reply.map_err(io::Error::other)? == Reply::Done,
            };
            connection.writer.send(&is_taken).await
        }
        Request::SubmitPresolve { run_id, lattice, .. } => {
            let create_action =
                |blob| Action::Prepare(run_id.job_id, Preparation::Presolved { blob, lattice });
            commit_presolved_model(&coordinator, connection, run_id, create_action).await
        }
        Request::ReplaceModel { run_id, lattice, origin, .. } => {
            let create_action = |blob| {
                Action::ReplaceModel(run_id.job_id, ModelReplacement { blob, lattice, origin })
            };
            commit_presolved_model(&coordinator, connection, run_id, create_action).await
        }
    }
}

/// A quorum confirms a mismatch, so that the stale ledger of a deposed leader discards no work.
async fn compare_state(
    coordinator: &Coordinator,
    assumed_state: &AssumedState,
    history_id: u64,
) -> Result<Option<String>, CoordinatorError> {
    let find_mismatch = |ledger: &_| find_state_mismatch(assumed_state, history_id, ledger);
    match coordinator.read_local(find_mismatch) {
        Some(_) => coordinator.read(find_mismatch).await,
        None => Ok(None),
    }
}

impl Coordinator {
    pub fn list_member_addresses(&self) -> Vec<String> {
        let leadership = self.get_replica().watch_leadership();
        leadership.borrow().members.iter().map(|member| member.address.clone()).collect()
    }
}

/// Returns the term if this replica leads, or `None` once it has another leader to name.
async fn wait_for_leader(
    coordinator: &Coordinator,
    avoided_address: Option<String>,
) -> Option<TermHandle> {
    let replica = coordinator.get_replica();
    let (mut terms, mut leadership) =
        (coordinator.shared.term.subscribe(), replica.watch_leadership());
    let other_leader = leadership.wait_for(|view| {
        view.leader.as_ref().is_some_and(|leader| {
            leader.id != replica.get_id() && Some(&leader.address) != avoided_address.as_ref()
        })
    });
    tokio::select! {
        biased;
        term = terms.wait_for(Option::is_some) => term.ok()?.clone(),
        _ = timeout(ELECTION_WAIT, other_leader) => None,
    }
}

/// Receives a blob, commits the action that refers to it, and replies.
async fn commit_presolved_model(
    coordinator: &Coordinator,
    mut connection: Connection,
    run_id: RunId,
    create_action: impl FnOnce(BlobHash) -> Action,
) -> io::Result<()> {
    let served_blobs = &coordinator.shared.served_blobs;
    let (_, blob, permit) = served_blobs.receive_blob(&mut connection.reader).await?;
    let blob = coordinator.put_blob(blob).await.map_err(io::Error::other)?;
    drop(permit);
    let bytes = coordinator.get_blob_size(blob);
    coordinator.try_trivial_solution(run_id.job_id, None).await;
    let action = create_action(blob);
    let is_replacement = matches!(action, Action::ReplaceModel(..));
    match coordinator.propose_in_run(Some(run_id), action).await {
        Ok(reply) => {
            tracing::info!(job = run_id.job_id.0, %blob, bytes, is_replacement, ?reply, "committed the presolved model")
        }
        // The job has ended, which the worker hears on its control connection.
        Err(CoordinatorError::Ledger(_)) => {}
        Err(error) => return Err(io::Error::other(error)),
    }
    connection.writer.send(&()).await
}

/// Turns the bytes of a worker into heartbeats, at no more than their usual rate.
#[derive(Default)]
struct UploadMonitor {
    byte_count: usize,
    next_heartbeat_at: Option<Instant>,
}

impl UploadMonitor {
    fn is_heartbeat_due(&mut self, new_byte_count: usize) -> bool {
        self.byte_count += new_byte_count;
        let is_due = self.byte_count >= BYTES_PER_HEARTBEAT
            && self.next_heartbeat_at.is_none_or(|time| Instant::now() >= time);
        if is_due {
            let next_heartbeat_at = Some(Instant::now() + Pacing::default().heartbeat_interval);
            *self = Self { byte_count: 0, next_heartbeat_at };
        }
        is_due
    }
}

/// A registration lists the worker's leaves, and can have many megabytes.
async fn receive_registration(connection: &mut Connection) -> io::Result<Registration> {
    let mut upload = UploadMonitor::default();
    loop {
        match timeout(REQUEST_TIMEOUT, connection.reader.receive_input()).await?? {
            Input::Message(registration) => return Ok(registration),
            Input::ByteCount(count) if upload.is_heartbeat_due(count) => {
                timeout(WRITE_TIMEOUT, connection.writer.send(&ToWorker::Heartbeat)).await??;
            }
            Input::ByteCount(_) => {}
        }
    }
}

async fn serve_worker(
    coordinator: &Coordinator,
    term: &TermHandle,
    mut connection: Connection,
    mut member_addresses: Vec<String>,
) -> io::Result<()> {
    let registration = receive_registration(&mut connection).await?;
    let id = term.allocate_connection_id();
    let (sender, mut outgoing) = mpsc::channel(MAX_QUEUED_MESSAGES);
    if connection.protocol_version >= 6 {
        let name = registration.description.name.clone();
        coordinator.shared.remote_programs.add_worker(name, &sender);
    }
    term.send_event(id, WorkerEvent::Registration(Box::new(registration), sender)).await?;
    let outdated = coordinator.wait_until_outdated(connection.protocol_version);
    let Connection { reader, writer, .. } = &mut connection;
    let mut leadership = coordinator.get_replica().watch_leadership();
    // The membership may have changed since the admission.
    leadership.mark_changed();
    let relay = async {
        // It reads during a write, so that a long download does not make the worker appear silent.
        let (mut upload, mut flush_deadline) = (UploadMonitor::default(), None);
        let (mut sent_mark, mut mark_due_at) = (None, Instant::now());
        loop {
            tokio::select! {
                biased;
                Some(result) = OptionFuture::from(flush_deadline.map(|time| timeout_at(time, writer.flush()))) => {
                    result??;
                    flush_deadline = None;
                    continue;
                }
                message = outgoing.recv(), if flush_deadline.is_none() => {
                    let Some(message) = message else { return Ok(()) };
                    for message in once(message).chain(from_fn(|| outgoing.try_recv().ok())) {
                        writer.enqueue(&message)?;
                    }
                }
                Ok(()) = leadership.changed() => {
                    let addresses = coordinator.list_member_addresses();
                    if addresses == member_addresses {
                        continue;
                    }
                    member_addresses.clone_from(&addresses);
                    writer.enqueue(&ToWorker::SetMembers(addresses))?;
                }
                input = reader.receive_input() => {
                    let message = match input? {
                        Input::Message(message) => message,
                        Input::ByteCount(count) if upload.is_heartbeat_due(count) => ToCoordinator::Heartbeat,
                        Input::ByteCount(_) => continue,
                    };
                    match answer_locally(coordinator, message).await {
                        Ok(reply) => writer.enqueue(&reply)?,
                        Err(message) => {
                            term.send_event(id, WorkerEvent::Message(Box::new(message))).await?;
                            continue;
                        }
                    }
                }
            }
            if Instant::now() >= mark_due_at {
                mark_due_at = Instant::now() + MARK_INTERVAL;
                if let Some(mark) = coordinator.create_commit_mark()
                    && sent_mark.replace(mark.clone()).as_ref() != Some(&mark)
                {
                    writer.enqueue(&ToWorker::SetCommitMark(mark))?;
                }
            }
            flush_deadline.get_or_insert_with(|| Instant::now() + WRITE_TIMEOUT);
        }
    };
    let result: io::Result<()> = tokio::select! {
        biased;
        // Such a worker searches by earlier rules. Its next connection is refused.
        () = outdated => Ok(()),
        result = relay => result,
    };
    let departure = match &result {
        Err(error) if error.kind() != io::ErrorKind::TimedOut => Departure::Crash,
        _ => Departure::Other,
    };
    term.send_event(id, WorkerEvent::Departure(departure)).await?;
    result
}

/// Returns the reply to a request for a small blob, and gives any other message back.
async fn answer_locally(
    coordinator: &Coordinator,
    message: ToCoordinator,
) -> Result<ToWorker, ToCoordinator> {
    let get_small_blob = async |hash: BlobHash| {
        if coordinator.shared.served_blobs.contains_blob(hash)
            || coordinator.get_blob_size(hash) > MAX_INLINE_BLOB_BYTES
        {
            return None;
        }
        coordinator.get_blob(hash).await.ok()
    };
    if let ToCoordinator::LocateBlob(hash) = message
        && let Some(blob) = Box::pin(get_small_blob(hash)).await
    {
        return Ok(ToWorker::BlobSource(hash, BlobSource::Inline(blob)));
    }
    Err(message)
}
