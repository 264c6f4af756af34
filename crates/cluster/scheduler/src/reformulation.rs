//! Assigns the reformulation of a job's model to one worker. The job does not depend on its result.

use std::collections::BTreeSet;

use shunter_ledger::{BlobHash, JobRecord};
use shunter_protocol::ToWorker;

use crate::{ConnectionId, members::JobWorkers, outbox::Outbox};

/// The reformulation may be what ends its workers, so it is given up after this many were lost.
const MAX_LOST_WORKER_COUNT: u32 = 3;
/// A replacement discards the tree and the root state, so a search of this age keeps its model.
const MAX_SEARCH_SECONDS: f64 = 600.0;

/// It outlasts the runs of its job.
#[derive(Default)]
pub(crate) struct ReformulationTask {
    /// With the model of its objective level.
    assignee: Option<(ConnectionId, BlobHash)>,
    /// A worker has finished with each of these. A new leader tries them again.
    tried_models: BTreeSet<BlobHash>,
    lost_worker_count: u32,
}

impl ReformulationTask {
    /// `presolving_worker` gets the task only if no other worker is as large.
    pub fn assign_task(
        &mut self,
        record: &JobRecord,
        workers: JobWorkers,
        presolving_worker: Option<ConnectionId>,
        outbox: &mut Outbox,
    ) {
        // A worker drops its task when it hears of another model.
        let model = record.get_search_model();
        self.assignee.take_if(|(_, assigned)| *assigned != model || record.is_reformulated());
        if self.assignee.is_some() || !self.is_due(record) {
            return;
        }
        let get_rank = |&connection: &ConnectionId| {
            let thread_count = workers.members.get_member_thread_count(connection);
            (thread_count, Some(connection) != presolving_worker, std::cmp::Reverse(connection))
        };
        let connections = workers.iter_healthy_workers().map(|(connection, _)| connection);
        if let Some(connection) = connections.max_by_key(get_rank) {
            self.assignee = Some((connection, model));
            outbox.send_message(connection, ToWorker::Reformulate);
        }
    }

    fn is_due(&self, record: &JobRecord) -> bool {
        record.allows_reformulation()
            && !self.tried_models.contains(&record.get_search_model())
            && self.lost_worker_count < MAX_LOST_WORKER_COUNT
            && record.get_level_seconds() < MAX_SEARCH_SECONDS
    }

    pub fn is_assigned(&self) -> bool {
        self.assignee.is_some()
    }

    pub fn is_assigned_to(&self, connection: ConnectionId) -> bool {
        self.assignee.is_some_and(|(assignee, _)| assignee == connection)
    }

    pub fn handle_end(&mut self, model: BlobHash) {
        self.tried_models.insert(model);
        self.assignee.take_if(|(_, assigned)| *assigned == model);
    }

    pub fn remove_worker(&mut self, connection: ConnectionId) {
        let assignment = self.assignee.take_if(|(assignee, _)| *assignee == connection);
        self.lost_worker_count += u32::from(assignment.is_some());
    }
}
