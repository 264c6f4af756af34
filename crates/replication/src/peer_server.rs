//! The serving side of the connections between replicas.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use shunter_defects::{Defect, is_enabled};
use shunter_transport::{Acceptor, Connection, Role};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::barrier::{Obstacle, Report};
use crate::blob_store::BlobReference;
use crate::blob_transfer::{TRANSFER_STEP_TIMEOUT, receive_blob, send_blob};
use crate::history::History;
use crate::identity::verify_sender;
use crate::log_image::LogImage;
use crate::messages::{Hello, RaftRequest, Reply, Request};
use crate::node::Node;
use crate::peer_client::CONTROL_TIMEOUT;
use crate::types::{LogId, Raft, list_entry_blobs_mut};

/// Frees the connections of peers that vanished without closing them.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// A recovering replica holds a Raft request this long, because recovery usually takes
/// milliseconds. To Raft this is a delayed message.
const RECOVERY_WAIT: Duration = Duration::from_millis(250);

/// Serves the other replicas, and passes the connections of workers on.
pub(crate) async fn dispatch_connections(
    node: Arc<Node>,
    mut acceptor: Acceptor,
    workers: mpsc::Sender<Connection>,
) {
    loop {
        let connection = acceptor.accept().await;
        match connection.peer_role {
            // A full queue closes the connection, and the worker retries.
            Role::Worker => drop(workers.try_send(connection)),
            Role::Coordinator => {
                let session = PeerSession { node: node.clone(), connection, copied_log: None };
                node.spawn_task(async {
                    if let Err(error) = session.serve_requests().await {
                        tracing::debug!(%error, "peer connection ended");
                    }
                });
            }
        }
    }
}

struct PeerSession {
    node: Arc<Node>,
    connection: Connection,
    /// Pins the blobs of the log that the peer is copying.
    copied_log: Option<LogImage>,
}

impl PeerSession {
    async fn serve_requests(mut self) -> io::Result<()> {
        let hello: Hello =
            timeout(TRANSFER_STEP_TIMEOUT, self.connection.reader.receive()).await??;
        if hello.receiver_id != self.node.id {
            let Hello { sender_id, receiver_id, .. } = hello;
            tracing::warn!(
                sender_id,
                receiver_id,
                "a peer expects another replica at this address"
            );
            return Ok(());
        }
        let contact = hello.sender_address.clone().map(|address| (hello.sender_id, address));
        self.node.add_contacts(contact);
        loop {
            match timeout(IDLE_TIMEOUT, self.connection.reader.receive()).await?? {
                Request::Raft(request) => {
                    let node = self.node.clone();
                    verify_sender(&node, &hello).await?;
                    let reply = match timeout(RECOVERY_WAIT, node.raft.wait()).await {
                        Ok(raft) if check_sender_history(&node, &hello, &request) => {
                            self.handle_raft_request(raft, request).await?
                        }
                        _ => Reply::Unavailable,
                    };
                    self.send_reply(&reply).await?;
                }
                Request::Poll => {
                    self.send_reply(&Reply::Poll(self.node.create_report().into())).await?;
                }
                Request::Fence { overridden_history } => {
                    let report = handle_fence(&self.node, &hello, overridden_history)?;
                    self.send_reply(&Reply::Poll(report.into())).await?;
                }
                Request::CommitBarrier => {
                    let reply = commit_barrier(&self.node, &hello).await;
                    self.send_reply(&reply.unwrap_or(Reply::Unavailable)).await?;
                }
                Request::CopyLog { known_log_ids } => self.send_log(&hello, known_log_ids).await?,
                Request::CopyBlob(id) => {
                    send_blob(&mut self.connection, &self.node.storage.blobs, id).await?;
                }
            }
        }
    }

    async fn send_reply(&mut self, reply: &impl serde::Serialize) -> io::Result<()> {
        timeout(TRANSFER_STEP_TIMEOUT, self.connection.writer.send(reply)).await?
    }

    async fn handle_raft_request(
        &mut self,
        raft: &Raft,
        request: RaftRequest,
    ) -> io::Result<Reply> {
        let reply = match request {
            RaftRequest::Append(mut request) => {
                if !is_enabled(Defect::AcknowledgeWithoutBlob) {
                    let blobs = request.entries.iter_mut().flat_map(list_entry_blobs_mut);
                    self.obtain_blobs(blobs.collect()).await?;
                }
                let result = raft.append_entries(request).await.ok();
                result.map(|result| Reply::Append(result.map_err(Into::into)))
            }
            RaftRequest::InstallSnapshot(vote, mut snapshot) => {
                self.obtain_blobs(snapshot.list_blobs_mut().collect()).await?;
                let install = raft.install_full_snapshot(vote, snapshot.into_raft_snapshot());
                install.await.map(Reply::InstallSnapshot).ok()
            }
            RaftRequest::Vote(request) => raft.vote(request).await.map(Reply::Vote).ok(),
            RaftRequest::PreVote(request) => raft.pre_vote(request).await.map(Reply::Vote).ok(),
            RaftRequest::TransferLeader(request) => {
                raft.handle_transfer_leader(request).await.map(Reply::TransferLeader).ok()
            }
        };
        Ok(reply.unwrap_or(Reply::Unavailable))
    }

    /// Makes every blob durable and pinned, before Raft sees the entries that refer to them.
    async fn obtain_blobs(&mut self, references: Vec<&mut BlobReference>) -> io::Result<()> {
        for reference in references {
            if !self.node.storage.blobs.pin_blob(reference) {
                self.send_reply(&Reply::NeedBlob(reference.id)).await?;
                let blobs = &self.node.storage.blobs;
                *reference = receive_blob(&mut self.connection, blobs, reference.id).await?;
                // A request that fails later is retried without transferring this blob again.
                blobs.retain_blob(&reference.id, self.node.blob_retention);
            }
        }
        Ok(())
    }

    async fn send_log(&mut self, hello: &Hello, known_log_ids: Vec<LogId>) -> io::Result<()> {
        let log = self.node.storage.log.with_image(LogImage::clone);
        let is_same_history = hello.sender_history == log.get_history();
        let common_log_id = (known_log_ids.into_iter())
            .find(|log_id| is_same_history && log.contains_log_id(*log_id));
        let start = log.count_entries_through(common_log_id.or(log.get_snapshot_log_id()));
        let image = Box::new(log.copy_without_entries());
        let entry_count = (log.entries.len() - start) as u64;
        self.send_reply(&Reply::CopyLog { image, common_log_id, entry_count }).await?;
        for entry in log.entries.range(start..) {
            self.send_reply(entry).await?;
        }
        self.copied_log = Some(log);
        Ok(())
    }
}

/// Returns whether the sender of `request` runs Raft in this replica's history. The leader of a
/// later history makes this replica restart, because only the barrier replaces a log.
fn check_sender_history(node: &Node, hello: &Hello, request: &RaftRequest) -> bool {
    let (own, Some(history)) = (node.get_history(), &hello.sender_history) else { return false };
    if *history == own {
        return true;
    }
    if !matches!(request, RaftRequest::Append(_) | RaftRequest::InstallSnapshot(..)) {
        return false;
    }
    let (sender_id, history_id) = (hello.sender_id, history.get_id());
    if history.is_descendant_of(&own) {
        node.request_restart(format!("replica {sender_id} leads the later history {history_id}"));
    } else if !own.is_descendant_of(history) && node.leadership.borrow().leader.is_none() {
        let holders = [(own.get_id(), vec![node.id]), (history_id, vec![sender_id])];
        node.report_obstacle(Obstacle::HistoryConflict(holders));
    }
    false
}

fn handle_fence(node: &Node, hello: &Hello, overridden: Option<History>) -> io::Result<Report> {
    let is_fenced = node.discard_plan();
    if !is_fenced && overridden.is_some_and(|h| h.is_continuation_of(&node.get_history())) {
        let cause = format!("replica {} overrides the recovery barrier", hello.sender_id);
        node.request_restart(cause.clone());
        return Err(io::Error::other(cause));
    }
    Ok(Report { is_fenced, ..node.create_report() })
}

/// Commits an entry that is newer than the request. The requester cannot have acknowledged it.
/// Only a member whose log is empty, or of this history or an ancestor, gets an answer.
async fn commit_barrier(node: &Node, hello: &Hello) -> Option<Reply> {
    let (raft, history) = (node.raft.get()?, node.get_history());
    node.get_metrics()?.membership_config.membership().get_node(&hello.sender_id)?;
    if hello.sender_history.as_ref().is_some_and(|other| !history.is_continuation_of(other)) {
        return None;
    }
    let response = timeout(CONTROL_TIMEOUT, raft.write_blank()).await;
    Some(Reply::BarrierCommitted(history, response.ok()?.ok()?.log_id))
}
