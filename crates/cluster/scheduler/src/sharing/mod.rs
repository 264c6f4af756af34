//! What the workers of one run share besides the tree. Its loss costs only time.

mod announcement;
mod confirmation;
mod messages;
mod restarts;
mod team;
mod topology;
mod vectors;

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use shunter_ledger::{BlobHash, Incumbent, Job};
use shunter_protocol::{RunId, SharingReport, TreeShortage, WorkerDescription};

use crate::{
    ConnectionId, Output, SchedulerMetrics, blobs::BlobTracker, outbox::Outbox, workers::Workers,
};
use messages::MessageRelay;
use team::TeamState;
use vectors::VectorFeed;

/// Asks the shell for an [`EncodedVector`].
#[derive(Clone, Debug, PartialEq)]
pub struct EncodingRequest {
    pub incumbent: Incumbent,
    /// The complete encoding of the last result.
    pub previous: Option<Bytes>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct EncodedVector {
    pub objective: f64,
    pub column_count: usize,
    pub complete: Bytes,
    /// Against [`EncodingRequest::previous`].
    pub difference: Option<Bytes>,
}

pub(crate) struct Sharing {
    messages: MessageRelay,
    vectors: VectorFeed,
    team: TeamState,
    /// No claim waits for these workers to load the job.
    lenders: BTreeSet<ConnectionId>,
}

impl Sharing {
    pub fn new(job: &Job, is_inherited: bool, now: Duration) -> Self {
        let team = TeamState::new(job, is_inherited, now);
        Self {
            messages: MessageRelay::default(),
            vectors: VectorFeed::default(),
            team,
            lenders: BTreeSet::new(),
        }
    }

    pub fn handle_report(
        &mut self,
        (connection, description): (ConnectionId, &WorkerDescription),
        report: SharingReport,
        now: Duration,
        (outbox, metrics): (&mut Outbox, &mut SchedulerMetrics),
    ) {
        match report {
            SharingReport::RequestVector { held_objective } => {
                self.vectors.add_request(connection, held_objective);
            }
            SharingReport::ThreadsLent => _ = self.lenders.insert(connection),
            SharingReport::Status(status) => {
                self.lenders.remove(&connection);
                self.team.update_member(connection, &status, now);
                self.team.confirmations.add_member(connection, description.cache_id);
                self.team.groups.add_member(connection, description);
            }
            SharingReport::ClaimedBound(claim) => {
                self.team.confirmations.handle_claim(connection, claim)
            }
            SharingReport::EvaluatedBound(result) => {
                self.team.confirmations.handle_evaluation(connection, result, outbox)
            }
            SharingReport::EvaluationDeclined => self.team.confirmations.handle_decline(connection),
            // The job passes these to its repetitions.
            SharingReport::RepeatedLeaf(_) | SharingReport::RetainedRefutation(_) => {}
            SharingReport::RestartTree => self.team.request_restart(connection),
            SharingReport::Messages(messages) => self.messages.queue_batch(connection, messages),
            SharingReport::LinkFailed(peer) => {
                metrics.failed_link_count += 1;
                if self.team.groups.record_link_failure(connection, peer, now) {
                    self.team.policy.request_update();
                }
            }
            SharingReport::Traffic(traffic) => {
                metrics.peer_task_bytes += traffic.task_bytes;
                metrics.peer_vector_bytes += traffic.vector_bytes;
                metrics.dropped_task_message_count += traffic.dropped_message_count;
            }
        }
    }

    pub fn set_vector(&mut self, vector: EncodedVector) {
        self.vectors.set_vector(vector);
    }

    pub fn remove_worker(&mut self, connection: ConnectionId, now: Duration) {
        self.lenders.remove(&connection);
        self.messages.remove_worker(connection);
        self.vectors.remove_worker(connection);
        self.team.remove_member(connection, now);
    }

    pub fn advance(
        &mut self,
        (run_id, job): (RunId, &Job),
        (workers, worker_count): (&Workers, usize),
        blobs: &BlobTracker,
        now: Duration,
        (outbox, metrics): (&mut Outbox, &mut SchedulerMetrics),
    ) {
        if let Some(request) = self.vectors.start_encoding(&job.record) {
            outbox.push_output(Output::EncodeVector(run_id, request));
        }
        metrics.sent_vector_bytes += self.vectors.answer_requests(now, outbox);
        self.team.confirmations.advance(
            &job.record,
            (workers, worker_count.saturating_sub(self.lenders.len())),
            now,
            outbox,
        );
        self.team.advance(job, blobs, now, outbox);
        metrics.relayed_task_bytes += self.messages.relay_messages(&self.team.groups, now, outbox);
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        [self.messages.poll_timeout(), self.vectors.poll_timeout(), self.team.poll_timeout()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Returns the root states that workers fetch, which the ledger may have replaced.
    pub fn iter_announced_blobs(&self) -> impl Iterator<Item = BlobHash> {
        self.team.announcements.values().filter_map(|announcement| Some(announcement.part?.blob))
    }

    pub fn estimate_useful_thread_count(&self) -> usize {
        self.team.policy.estimate_useful_thread_count()
    }

    /// Returns the number of task kinds whose combiner the worker is.
    pub fn count_roles(&self, connection: ConnectionId) -> u32 {
        let kinds = self.team.announcements.iter().map(|(kind, _)| kind);
        kinds.filter(|&kind| self.team.policy.get_combiner(kind) == Some(connection)).count() as u32
    }

    pub fn get_combiner(&self, kind: shunter_assignment::TaskKind) -> Option<ConnectionId> {
        self.team.policy.get_combiner(kind)
    }

    pub fn find_tree_shortage(&self) -> Option<TreeShortage> {
        self.team.find_tree_shortage()
    }

    /// Returns the threads of a member that work without a node.
    pub fn get_busy_thread_count(&self, connection: ConnectionId) -> u32 {
        self.team.get_busy_thread_count(connection)
    }
}
