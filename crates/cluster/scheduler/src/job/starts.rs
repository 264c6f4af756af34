//! Assigns each pending start to a worker, and to a further one whenever its outcome is overdue.

use std::{collections::BTreeMap, time::Duration};

use shunter_ledger::{Action, BlobHash, JobRecord, Start, StartOutcome};
use shunter_protocol::ToWorker;

use super::JobScheduler;
use crate::{ConnectionId, outbox::Outbox};

/// The time until the second worker gets a start. It doubles with each further worker.
const FIRST_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
struct StartAssignment {
    assignees: Vec<ConnectionId>,
    expires_at: Duration,
}

#[derive(Default)]
pub(super) struct StartAssignments(BTreeMap<BlobHash, StartAssignment>);

impl StartAssignments {
    /// `find_worker` returns a ready worker that is not in its argument.
    pub fn assign_starts(
        &mut self,
        pending_blobs: impl Iterator<Item = BlobHash>,
        find_worker: impl Fn(&[ConnectionId]) -> Option<ConnectionId>,
        now: Duration,
        outbox: &mut Outbox,
    ) {
        for blob in pending_blobs {
            let StartAssignment { assignees, expires_at } = self.0.entry(blob).or_default();
            if now >= *expires_at
                && let Some(connection) = find_worker(assignees)
            {
                *expires_at = now + FIRST_TIMEOUT * 2_u32.saturating_pow(assignees.len() as u32);
                assignees.push(connection);
                outbox.send_message(connection, ToWorker::RepairStart(blob));
            }
        }
    }

    pub fn remove_worker(&mut self, connection: ConnectionId) {
        for assignment in self.0.values_mut() {
            if let Some(index) = assignment.assignees.iter().position(|&id| id == connection) {
                assignment.assignees.remove(index);
                assignment.expires_at = Duration::ZERO;
            }
        }
    }
}

impl JobScheduler {
    /// Call this before the commit of a solution that `connection` has found by the repair of a start.
    /// Without `blob`, the worker repairs its starts in order.
    pub fn record_repaired_start(
        &mut self,
        connection: ConnectionId,
        blob: Option<BlobHash>,
        record: &JobRecord,
    ) {
        let is_assigned = |start: &&Start| {
            let assignment = self.starts.0.get(&start.blob);
            start.outcome == StartOutcome::Pending
                && blob.is_none_or(|blob| blob == start.blob)
                && assignment.is_some_and(|assignment| assignment.assignees.contains(&connection))
        };
        if let Some(start) =
            record.starts.iter().find(is_assigned).filter(|start| start.message.is_empty())
        {
            self.outbox.propose_action(Action::ReportStart {
                job: record.id,
                blob: start.blob,
                outcome: StartOutcome::Pending,
                message: Start::REPAIR_RECEIVED_MESSAGE.to_owned(),
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Output;

    #[test]
    fn overdue_or_abandoned_start_goes_to_another_worker() {
        let (mut starts, mut outbox) = (StartAssignments::default(), Outbox::default());
        let mut assign_at = |starts: &mut StartAssignments, first_id, seconds| {
            let find_worker =
                |assignees: &[_]| (first_id..).map(ConnectionId).find(|id| !assignees.contains(id));
            let (blobs, now) = ([BlobHash([1; 32])].into_iter(), Duration::from_secs(seconds));
            starts.assign_starts(blobs, find_worker, now, &mut outbox);
            outbox.pop_output().map(|output| match output {
                Output::Send(connection, ToWorker::RepairStart(_)) => connection.0,
                _ => panic!("expected RepairStart"),
            })
        };
        let assignees = [0, 9, 10, 29, 30].map(|seconds| assign_at(&mut starts, 0, seconds));
        assert_eq!(assignees, [Some(0), None, Some(1), None, Some(2)]);
        starts.remove_worker(ConnectionId(0));
        assert_eq!(assign_at(&mut starts, 1, 31), Some(3));
    }
}
