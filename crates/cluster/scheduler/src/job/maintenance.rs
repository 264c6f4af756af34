//! The periodic work of one job, its use for threads, and its part of the summary.

use std::time::Duration;

use shunter_ledger::{Action, Job, JobRecord};

use super::{JobContext, JobScheduler};
use crate::{
    ConnectionId, LiveJob, Phase, WorkerSummary, run::Run, summary::update_rate, workers::Workers,
};

/// A job without any result fails after this long without a worker that has enough memory.
const SHORTAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// A moving average below this many nodes per second means that no worker searches the tree.
const MIN_NODE_RATE: f64 = 1e-6;

pub(super) fn has_result(record: &JobRecord) -> bool {
    record.statistics.node_count > 0 || record.bound.is_finite()
}

impl JobScheduler {
    pub fn run_maintenance(&mut self, interval: Duration, context: &mut JobContext) {
        let (record, now) = (&context.job.record, context.now);
        let node_count = record.statistics.node_count;
        if node_count > self.sampled_node_count {
            self.failure_count = 0;
        }
        update_rate(&mut self.nodes_per_second, &mut self.sampled_node_count, node_count, interval);
        self.members.expire_shortages(now);
        self.log.record_progress(
            context.job,
            self.members.worker_count(),
            self.members.thread_count(),
        );
        self.demand.record_estimate(
            self.sharing.estimate_useful_thread_count(),
            self.clock.reading.running_seconds,
        );
        self.demand
            .record_search_end(record.is_waiting_for_switch(), self.clock.reading.running_seconds);
        // A job that some worker could search waits for that worker, or for a retry.
        let shortage = self
            .view_workers(context.workers)
            .find_common_shortage()
            .filter(|_| !has_result(record));
        self.shortage_since = shortage.map(|_| self.shortage_since.unwrap_or(now));
        if let Some(shortage) = shortage
            && self.shortage_since.take_if(|since| now >= *since + SHORTAGE_TIMEOUT).is_some()
        {
            let message = format!("{shortage}; raise the limit, and resume the job");
            self.outbox.propose_action(Action::Fail(record.id, message));
        }
        self.update_run(context, |run, context| run.maintain_run(interval, context));
    }

    /// Returns the threads that the job claims before later jobs get any.
    pub fn estimate_useful_threads(&self) -> u64 {
        self.demand.get_thread_count(self.clock.reading.connected_thread_seconds)
    }

    /// Such a job gets no worker, which also stops its running time unless it waits for memory.
    pub fn is_switch_overdue(&self) -> bool {
        self.demand.is_switch_overdue(self.clock.reading.running_seconds)
    }

    /// The leader's memory may never suffice, so that wait counts against the job's time limit.
    pub fn set_memory_wait(&mut self, is_waiting: bool) {
        self.clock.is_wait_counted = is_waiting && self.is_switch_overdue();
    }

    /// Ranks the workers by the uncommitted state that the job loses with them.
    pub fn get_move_cost(&self, connection: ConnectionId) -> u32 {
        let is_presolving = self.presolve.assignee.is_some_and(|(other, _)| other == connection)
            || self.reformulation.is_assigned_to(connection);
        let holds_leaves = self.run.as_ref().is_some_and(|run| run.holds_leaves(connection));
        u32::from(is_presolving || holds_leaves) + 2 * self.sharing.count_roles(connection)
    }

    pub fn describe_worker(&self, connection: ConnectionId, summary: &mut WorkerSummary) {
        self.run.as_ref().inspect(|run| run.describe_worker(connection, summary));
        summary.busy_thread_count =
            summary.busy_thread_count.max(self.sharing.get_busy_thread_count(connection));
    }

    pub fn build_summary(&self, job: &Job, workers: &Workers) -> LiveJob {
        let run = self.run.as_ref();
        let waiting_reason = match run.map(Run::searcher_count) {
            _ if workers.worker_count() == 0 => Some("no workers"),
            _ if self.members.worker_count() == 0 => None,
            Some(0) => Some("workers are loading the model"),
            _ if run.map_or(self.presolve.is_waiting_for_uptime(), Run::is_waiting_for_uptime) => {
                Some("workers crashed repeatedly; waiting for one with a longer uptime")
            }
            _ => None,
        };
        let tree_shortage =
            self.sharing.find_tree_shortage().filter(|_| self.nodes_per_second < MIN_NODE_RATE);
        LiveJob {
            job_id: job.record.id,
            phase: run
                .zip(job.search.tree.as_ref())
                .map_or(Phase::Presolve, |(run, tree)| run.get_phase(tree)),
            worker_count: self.members.worker_count(),
            thread_count: self.members.thread_count(),
            useful_thread_count: self.demand.get_measured_thread_count(),
            claimed_thread_count: self.estimate_useful_threads(),
            waiting_reason: (self.view_workers(workers).find_common_shortage())
                .map(|shortage| shortage.to_string())
                .or(waiting_reason.map(String::from))
                .or(tree_shortage.map(|shortage| shortage.to_string())),
            elapsed_seconds: self.clock.reading.running_seconds,
            pool_size: run.map_or(0, Run::pool_size),
            nodes_per_second: self.nodes_per_second,
        }
    }
}
