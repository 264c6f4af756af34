//! What the workers of one run share besides the tree. Nothing here is needed for a right answer.

mod moves;
mod team;
#[cfg(test)]
mod tests;
mod usage;
mod vectors;

use std::time::Duration;

use bytes::Bytes;
use shunter_ledger::{BlobHash, Incumbent, JobRecord};
use shunter_protocol::{RunId, SharingReport, SharingUpdate, ToWorker};

use crate::{ConnectionId, Output, SchedulerMetrics, outbox::Outbox, workers::Workers};
use moves::MoveQueue;
use team::TeamRoles;
use usage::UsageTotals;
use vectors::VectorFeed;

/// Work for the shell. It answers each with the [`SharingResult`] of the same name.
#[derive(Clone, Debug, PartialEq)]
pub enum SharingTask {
    /// Applies the compatible moves to the incumbent, and verifies and commits the result.
    MergeMoves(Vec<Bytes>),
    /// `previous` is the complete encoding of the last result.
    EncodeVector { incumbent: Incumbent, previous: Option<Bytes> },
}

#[derive(Clone, Debug, PartialEq)]
pub enum SharingResult {
    MergeMoves(MergeOutcome),
    EncodeVector(EncodedVector),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct MergeOutcome {
    pub offered_count: u64,
    pub merged_count: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub struct EncodedVector {
    pub objective: f64,
    pub column_count: usize,
    pub complete: Bytes,
    /// Against the `previous` of the task.
    pub difference: Option<Bytes>,
}

#[derive(Default)]
pub(crate) struct Sharing {
    moves: MoveQueue,
    vectors: VectorFeed,
    team: TeamRoles,
    usage: UsageTotals,
}

impl Sharing {
    pub fn new(is_inherited: bool) -> Self {
        Self { team: TeamRoles::new(is_inherited), ..Self::default() }
    }

    pub fn handle_report(
        &mut self,
        (connection, thread_count): (ConnectionId, u32),
        report: SharingReport,
        now: Duration,
        outbox: &mut Outbox,
    ) {
        match report {
            SharingReport::Usage(usage) => {
                let others = SharingUpdate::Usage(self.usage.exchange_usage(connection, &usage));
                outbox.send_message(connection, ToWorker::Sharing(others));
            }
            SharingReport::RequestVector { held_objective } => {
                self.vectors.add_request(connection, held_objective);
            }
            SharingReport::Status(status) => {
                self.team.update_member(connection, thread_count, status, now);
            }
            SharingReport::Moves(moves) => self.moves.push_moves(moves),
            SharingReport::RootSnapshot(hash) => self.team.set_snapshot(connection, hash, now),
        }
    }

    pub fn handle_result(&mut self, result: SharingResult, metrics: &mut SchedulerMetrics) {
        match result {
            SharingResult::MergeMoves(outcome) => {
                self.moves.finish_merge();
                metrics.offered_move_count += outcome.offered_count;
                metrics.merged_move_count += outcome.merged_count;
            }
            SharingResult::EncodeVector(vector) => self.vectors.set_vector(vector),
        }
    }

    pub fn remove_worker(&mut self, connection: ConnectionId) {
        self.vectors.remove_worker(connection);
        self.team.remove_member(connection);
        self.usage.remove_worker(connection);
    }

    pub fn advance(
        &mut self,
        (run_id, record): (RunId, &JobRecord),
        workers: &Workers,
        now: Duration,
        (outbox, metrics): (&mut Outbox, &mut SchedulerMetrics),
    ) {
        let tasks = [
            self.moves.start_merge(workers.worker_count(), now),
            self.vectors.start_encoding(record),
        ];
        for task in tasks.into_iter().flatten() {
            outbox.push_output(Output::Share(run_id, task));
        }
        metrics.sent_vector_bytes += self.vectors.answer_requests(now, outbox);
        self.team.advance(workers, now, outbox);
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        [self.moves.poll_timeout(), self.vectors.poll_timeout(), self.team.poll_timeout()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Returns the blob that workers distribute although the ledger does not refer to it.
    pub fn get_root_snapshot(&self) -> Option<BlobHash> {
        self.team.snapshot
    }

    /// Returns the threads of a member that work without a node.
    pub fn get_busy_thread_count(&self, connection: ConnectionId) -> u32 {
        self.team.get_busy_thread_count(connection)
    }
}
