//! The serving side of the connections between replicas.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use shunter_defects::{Defect, is_enabled};
use shunter_transport::{Acceptor, Connection, Role};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::blob_store::BlobReference;
use crate::blob_transfer::{TRANSFER_STEP_TIMEOUT, receive_blob, send_blob};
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
                        Ok(raft) => self.handle_raft_request(raft, request).await?,
                        Err(_) => Reply::Unavailable,
                    };
                    self.send_reply(&reply).await?;
                }
                Request::Poll => self.send_reply(&Reply::Poll(self.node.create_report())).await?,
                Request::CommitBarrier => {
                    let log_id = commit_barrier(&self.node).await;
                    let reply = log_id.map_or(Reply::Unavailable, Reply::BarrierCommitted);
                    self.send_reply(&reply).await?;
                }
                Request::CopyLog { known_log_ids } => self.send_log(known_log_ids).await?,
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

    async fn send_log(&mut self, known_log_ids: Vec<LogId>) -> io::Result<()> {
        let log = self.node.storage.log.with_image(LogImage::clone);
        let common_log_id = known_log_ids.into_iter().find(|log_id| log.contains_log_id(*log_id));
        let start = log.count_entries_through(common_log_id.or(log.get_snapshot_log_id()));
        let image = LogImage { snapshot: log.snapshot.clone(), entries: Default::default(), ..log };
        let entry_count = (log.entries.len() - start) as u64;
        self.send_reply(&Reply::CopyLog { image, common_log_id, entry_count }).await?;
        for entry in log.entries.range(start..) {
            self.send_reply(entry).await?;
        }
        self.copied_log = Some(log);
        Ok(())
    }
}

/// Commits an entry that is newer than the request. The requester cannot have acknowledged it.
async fn commit_barrier(node: &Node) -> Option<LogId> {
    let response = timeout(CONTROL_TIMEOUT, node.raft.get()?.write_blank()).await;
    Some(response.ok()?.ok()?.log_id)
}
