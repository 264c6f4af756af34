//! The serving side of the connections between replicas.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::raft::AppendEntriesRequest;
use shunter_defects::{Defect, is_enabled};
use shunter_transport::{Acceptor, Connection, ReplicaId, Role};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use crate::address_check::is_leader_unreachable;
use crate::admission::Admissions;
use crate::barrier::{Obstacle, Report};
use crate::blob_store::BlobReference;
use crate::blob_transfer::{receive_blob, send_blob};
use crate::elections::{has_valid_lease, would_grant_vote};
use crate::history::History;
use crate::identity::{may_admit_sender, restart_replaced_boot, verify_sender};
use crate::log_image::LogImage;
use crate::messages::{Claim, Hello, RaftRequest, Reply, Request};
use crate::node::Node;
use crate::peer_client::MAX_DATA_TIMEOUT;
use crate::peer_link::{PeerLink, TRANSFER_STEP_TIMEOUT};
use crate::replica::confirm_leadership;
use crate::space_check::compute_missing_bytes;
use crate::types::{LogId, Raft, Snapshot, Types, Vote, list_entry_blobs_mut};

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
            Role::Worker => {
                node.has_accepted_connection.store(true, Ordering::Relaxed);
                // Full disks or a full queue close the connection, and the worker retries.
                if !node.is_out_of_space() {
                    drop(workers.try_send(connection));
                }
            }
            Role::Coordinator => {
                let session = PeerSession {
                    node: node.clone(),
                    connection: PeerLink::new(connection),
                    copied_log: None,
                };
                node.spawn_task(async {
                    if let Err(error) = session.serve_requests().await {
                        tracing::debug!(%error, "peer connection ended");
                    }
                });
            }
        }
    }
}

/// Fails if the current leader has other entries than the committed ones of this replica. openraft
/// takes those for equal without a comparison.
fn check_committed_entries(node: &Node, request: &AppendEntriesRequest<Types>) -> io::Result<()> {
    let entry_ids = request.entries.iter().map(|entry| entry.log_id);
    let mut log_ids = request.prev_log_id.into_iter().chain(entry_ids);
    let conflict = node.storage.log.with_image(|image| {
        let is_current = Some(request.vote) >= image.vote;
        log_ids.find(|log_id| is_current && image.contradicts_commit(*log_id))
    });
    report_log_conflict(request.vote, conflict)
}

/// Returns the part of the commit of `request` that this replica's log has, or gets from `request`.
///
/// openraft keeps the commit even of a request that it rejects, and applies it once its own log ends in a later term.
/// That is safe if every later leader has the entry. A replica that leads from a restored disk does not have it.
fn limit_leader_commit(
    request: &AppendEntriesRequest<Types>,
    own_vote: Option<Vote>,
    has_entry: impl Fn(LogId) -> bool,
) -> Option<LogId> {
    if request.leader_commit.is_none_or(&has_entry) {
        return request.leader_commit;
    }
    let accepted_entry = request.entries.last().filter(|_| Some(request.vote) >= own_vote);
    let last_log_id = accepted_entry.map(|entry| entry.log_id).or(request.prev_log_id);
    request.leader_commit.min(last_log_id).filter(|_| request.prev_log_id.is_none_or(has_entry))
}

/// As [`check_committed_entries`], for the snapshot of the leader with `vote`.
fn check_snapshot(node: &Node, vote: Vote, snapshot: &Snapshot) -> io::Result<()> {
    let committed = node
        .storage
        .log
        .with_image(|image| image.get_committed_log_id().filter(|_| Some(vote) >= image.vote));
    let conflict = committed.filter(|&log_id| snapshot.contradicts_entry(log_id));
    report_log_conflict(vote, conflict)
}

fn report_log_conflict(vote: Vote, conflict: Option<LogId>) -> io::Result<()> {
    conflict.map_or(Ok(()), |LogId { index, .. }| {
        Err(io::Error::other(Obstacle::LogConflict { source_id: vote.leader_id().node_id, index }))
    })
}

struct PeerSession {
    node: Arc<Node>,
    connection: PeerLink,
    /// Pins the blobs of the log that the peer is copying.
    copied_log: Option<LogImage>,
}

impl PeerSession {
    async fn serve_requests(mut self) -> io::Result<()> {
        let hello: Hello = self.connection.receive_message(TRANSFER_STEP_TIMEOUT).await?;
        if hello.receiver_id != self.node.id {
            let Hello { sender_id, receiver_id, .. } = hello;
            tracing::warn!(
                sender_id,
                receiver_id,
                "a peer expects another replica at this address"
            );
            return Ok(());
        }
        if hello.sender_id != self.node.id {
            self.node.has_accepted_connection.store(true, Ordering::Relaxed);
            self.node.record_disk_state(hello.sender_id, hello.is_sender_disk_full);
            self.node.peer_versions.lock().insert(hello.sender_id, hello.sender_version.clone());
        }
        let contact = hello.sender_address.clone().map(|address| (hello.sender_id, address));
        self.node.add_contacts(contact);
        loop {
            match self.connection.receive_message(IDLE_TIMEOUT).await? {
                Request::Raft { request, admissions, round_trip } => {
                    self.node.round_trips.record_sample(hello.sender_id, round_trip);
                    let reply = self.serve_raft_request(&hello, request, &admissions).await?;
                    self.send_reply(&reply).await?;
                }
                Request::Poll => {
                    self.send_reply(&Reply::Poll(self.node.create_report().into())).await?;
                }
                Request::Claim(Claim { history_id, address, admissions }) => {
                    if may_admit_sender(&self.node, &hello, history_id, &address).await {
                        self.node.storage.log.merge_admissions(&admissions);
                    }
                    let report = self.node.create_report();
                    self.node.save_admission(history_id, hello.sender_id).await?;
                    self.send_reply(&Reply::Poll(report.into())).await?;
                }
                Request::Fence { overridden_history } => {
                    let report = handle_fence(&self.node, &hello, overridden_history)?;
                    self.send_reply(&Reply::Poll(report.into())).await?;
                }
                Request::CommitBarrier(admissions) => {
                    let reply = commit_barrier(&self.node, &hello, admissions).await;
                    self.send_reply(&reply.unwrap_or(Reply::Unavailable)).await?;
                }
                Request::CopyLog { known_log_ids, is_override } => {
                    self.send_log(&hello, known_log_ids, is_override).await?;
                }
                Request::FindBlobs(ids) => {
                    let blobs = &self.node.storage.blobs;
                    let ids = ids.into_iter().filter(|id| blobs.contains_blob(id)).collect();
                    self.send_reply(&Reply::FindBlobs(ids)).await?;
                }
                Request::GetTokenHash => {
                    let boot_id = self.node.seed;
                    let hash = self.node.api_token_hash.as_ref().map(|hash| *hash.get_current());
                    self.send_reply(&Reply::TokenHash { boot_id, hash }).await?;
                }
                Request::CheckSpace(blobs) => {
                    let missing_bytes = compute_missing_bytes(&self.node, &blobs).await;
                    self.send_reply(&Reply::CheckSpace { missing_bytes }).await?;
                }
                Request::CopyBlob(id) => {
                    send_blob(&mut self.connection, &self.node.storage.blobs, id).await?;
                }
            }
        }
    }

    async fn send_reply(&mut self, reply: &impl serde::Serialize) -> io::Result<()> {
        self.connection.send_message(reply, TRANSFER_STEP_TIMEOUT).await
    }

    /// Passes `request` to Raft if both boots are admitted in the same history.
    async fn serve_raft_request(
        &mut self,
        hello: &Hello,
        request: RaftRequest,
        admissions: &Admissions,
    ) -> io::Result<Reply> {
        let node = self.node.clone();
        let raft = match timeout(RECOVERY_WAIT, node.raft.wait()).await {
            Ok(raft) if check_sender_history(&node, hello, &request) => raft,
            _ => return Ok(Reply::Unavailable),
        };
        // An answer to a heartbeat would count this replica for a quorum that cannot commit.
        if matches!(request, RaftRequest::Append(_)) && *node.disk.is_stalled.borrow() {
            return Ok(Reply::Unavailable);
        }
        node.storage.log.merge_admissions(admissions);
        if let Some(refusal) = check_admissions(&node, hello) {
            return Ok(refusal);
        }
        verify_sender(&node, hello).await?;
        let reply = self.handle_raft_request(raft, hello.sender_id, request).await?;
        // A report to a boot that was admitted meanwhile may lack the effect of this request.
        Ok(check_admissions(&node, hello).unwrap_or(reply))
    }

    async fn handle_raft_request(
        &mut self,
        raft: &Raft,
        sender_id: ReplicaId,
        request: RaftRequest,
    ) -> io::Result<Reply> {
        let reply = match request {
            RaftRequest::Append(mut request) => {
                self.node
                    .stop_signal
                    .stop_on_error(check_committed_entries(&self.node, &request))?;
                request.leader_commit = self.node.storage.log.with_image(|image| {
                    limit_leader_commit(&request, image.vote, |log_id| image.covers_log_id(log_id))
                });
                if !is_enabled(Defect::AcknowledgeWithoutBlob) {
                    let blobs = request.entries.iter_mut().flat_map(list_entry_blobs_mut);
                    self.obtain_blobs(blobs.collect()).await?;
                }
                let result = match request.entries.is_empty() {
                    true => raft.append_entries(request).await,
                    false => self.connection.report_during(raft.append_entries(request)).await,
                };
                result.ok().map(|result| Reply::Append(result.map_err(Into::into)))
            }
            RaftRequest::InstallSnapshot(vote, mut snapshot) => {
                self.node.stop_signal.stop_on_error(check_snapshot(&self.node, vote, &snapshot))?;
                self.obtain_blobs(snapshot.list_blobs_mut().collect()).await?;
                let install = raft.install_full_snapshot(vote, snapshot.into_raft_snapshot());
                self.connection.report_during(install).await.map(Reply::InstallSnapshot).ok()
            }
            RaftRequest::Vote(mut request) => {
                if !has_valid_lease(&self.node, raft) {
                    // This makes openraft ignore its own, longer lease. That is safe while reads use
                    // `ReadIndex`: see `leader_answers_nothing_from_the_instant_at_which_it_is_cut_off`.
                    let vote = self.node.storage.log.with_image(|image| image.vote);
                    request.leadership_transfer_from = vote;
                }
                raft.vote(request).await.map(Reply::Vote).ok()
            }
            RaftRequest::CheckCandidacy(last_log_id) => {
                Some(Reply::CheckCandidacy(would_grant_vote(&self.node, raft, last_log_id)))
            }
            RaftRequest::PreVote(request) => raft.pre_vote(request).await.map(Reply::Vote).ok(),
            RaftRequest::TransferLeader(request) => {
                self.node.handover_times.lock().insert(sender_id, Instant::now());
                raft.handle_transfer_leader(request).await.map(Reply::TransferLeader).ok()
            }
            RaftRequest::CheckLeaderAddress => {
                let is_unreachable = is_leader_unreachable(&self.node).await;
                Some(Reply::CheckLeaderAddress { is_unreachable })
            }
            RaftRequest::ConfirmVoter => {
                let is_confirmed = confirm_leadership(&self.node).await.is_ok();
                (is_confirmed && self.node.has_voter(sender_id)).then_some(Reply::VoterConfirmed)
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
                // A follower that waited for space would count as one that has some.
                *reference =
                    receive_blob(&mut self.connection, blobs, reference.id, Duration::ZERO).await?;
                // A request that fails later is retried without transferring this blob again.
                blobs.retain_blob(&reference.id, self.node.blob_retention, true);
            }
        }
        Ok(())
    }

    async fn send_log(
        &mut self,
        hello: &Hello,
        known_log_ids: Vec<LogId>,
        is_override: bool,
    ) -> io::Result<()> {
        let replayable = is_override.then(|| self.node.replayable_image.lock().clone()).flatten();
        let log = replayable.unwrap_or_else(|| self.node.storage.log.with_image(LogImage::clone));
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

/// Returns the reply that refuses a Raft request, if this boot or the sender's has been replaced.
fn check_admissions(node: &Node, hello: &Hello) -> Option<Reply> {
    let (admissions, history_id) = (node.storage.log.get_admissions(), node.get_history_id());
    if admissions.is_replaced(history_id, node.id, node.seed) {
        restart_replaced_boot(node);
        return Some(Reply::Unavailable);
    }
    let is_replaced = admissions.is_replaced(history_id, hello.sender_id, hello.sender_boot_id);
    is_replaced.then_some(Reply::Replaced)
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
async fn commit_barrier(
    node: &Arc<Node>,
    hello: &Hello,
    mut admissions: Admissions,
) -> Option<Reply> {
    let raft = node.raft.get().filter(|raft| raft.is_leader())?;
    let (history, membership) = (node.get_history(), node.get_metrics()?.membership_config);
    let address = &membership.membership().get_node(&hello.sender_id)?.address;
    if hello.sender_history.as_ref().is_some_and(|other| !history.is_continuation_of(other))
        || !may_admit_sender(node, hello, history.get_id(), address).await
    {
        return None;
    }
    admissions.merge_from(&node.storage.log.get_admissions());
    let term = node.get_metrics()?.current_term;
    admissions.admit_boot_as_leader(history.get_id(), hello.sender_id, hello.sender_boot_id, term);
    node.storage.log.merge_admissions(&admissions);
    let response = timeout(MAX_DATA_TIMEOUT, raft.write_blank()).await;
    Some(Reply::BarrierCommitted(history, response.ok()?.ok()?.log_id, admissions))
}

#[cfg(test)]
mod tests {
    use openraft::entry::RaftEntry;

    use super::*;
    use crate::types::{Entry, create_log_id};

    #[test]
    fn commit_never_passes_the_entries_that_the_log_will_have() {
        let create_id = |index| create_log_id(7, 2, index);
        // The log ends at index 5, and the leader of term 7 has committed index 18.
        for (own_term, prev_index, entry_indices, expected) in [
            (7, None, 0..0, None),
            (7, Some(18), 0..0, None),
            (7, Some(5), 0..0, Some(5)),
            (7, Some(5), 6..9, Some(8)),
            (7, Some(5), 6..30, Some(18)),
            (7, Some(9), 10..30, None),
            (9, Some(5), 6..30, Some(5)),
        ] {
            let request = AppendEntriesRequest {
                vote: Vote::new_committed(7, 2),
                prev_log_id: prev_index.map(create_id),
                entries: entry_indices.map(|index| Entry::new_blank(create_id(index))).collect(),
                leader_commit: Some(create_id(18)),
            };
            let own_vote = Some(Vote::new_committed(own_term, 2));
            let commit = limit_leader_commit(&request, own_vote, |log_id| log_id.index <= 5);
            assert_eq!(commit, expected.map(create_id), "{own_term} {prev_index:?}");
        }
    }
}
