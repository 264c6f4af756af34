//! Assigns the presolve of a job to one worker, and retries it elsewhere.

use shunter_ledger::{Action, JobId};
use shunter_protocol::ToWorker;

use crate::{ConnectionId, Departure, outbox::Outbox, workers::Workers};

/// From this many crashes on, presolve runs without its optional reductions.
const MINIMAL_CRASH_COUNT: u32 = 4;
const FAILED_CRASH_COUNT: u32 = 8;

#[derive(Default)]
pub(crate) struct PresolveTask {
    pub assignee: Option<ConnectionId>,
    /// The processes that were lost during presolve, and have not returned.
    crashed_processes: Vec<u64>,
    error_count: u32,
    last_error: Option<String>,
    has_failed_job: bool,
}

impl PresolveTask {
    pub fn handle_departure(
        &mut self,
        connection: ConnectionId,
        departure: Departure,
        process_id: u64,
    ) {
        if self.assignee.take_if(|assignee| *assignee == connection).is_some()
            && departure == Departure::Crash
        {
            self.crashed_processes.push(process_id);
        }
    }

    pub fn withdraw_crash(&mut self, process_id: u64) {
        self.crashed_processes.retain(|&crashed| crashed != process_id);
    }

    /// A reported error is reproducible, so the same settings are not tried again.
    pub fn handle_error(&mut self, connection: ConnectionId, message: String) {
        if self.assignee.take_if(|assignee| *assignee == connection).is_some() {
            self.error_count += 1;
            self.last_error = Some(message);
        }
    }

    pub fn assign_task(&mut self, job_id: JobId, workers: &Workers, outbox: &mut Outbox) {
        if self.assignee.is_some() || self.has_failed_job {
            return;
        }
        let crash_count =
            self.crashed_processes.len() as u32 + MINIMAL_CRASH_COUNT * self.error_count;
        if crash_count >= FAILED_CRASH_COUNT {
            self.has_failed_job = true;
            let cause = self.last_error.take();
            let cause = cause.unwrap_or_else(|| format!("{crash_count} workers crashed"));
            return outbox
                .propose_action(Action::Fail(job_id, format!("presolve failed: {cause}")));
        }
        let largest = workers.iter_workers().max_by_key(|(connection, worker)| {
            (worker.description.thread_count, std::cmp::Reverse(*connection))
        });
        if let Some((connection, _)) = largest {
            self.assignee = Some(connection);
            let is_minimal = crash_count >= MINIMAL_CRASH_COUNT;
            outbox.send_message(connection, ToWorker::Presolve { is_minimal });
        }
    }
}
