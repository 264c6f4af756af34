//! Overload control: intervals and frontier sizes from the cluster size and the leader's load.

use std::time::Duration;

use shunter_protocol::Pacing;

use crate::{SchedulerConfig, SchedulerMetrics, workers::Workers};

const HEARTBEATS_PER_SECOND: u32 = 8_000;
const LOAD_REPORTS_PER_SECOND: u32 = 20_000;
/// A checkpoint carries about one stack for each thread, however long its interval was.
const CHECKPOINT_INTERVAL_PER_THREAD: Duration = Duration::from_micros(100);
/// With the flush interval of the search threads, this bounds the work that a crash loses.
const MAX_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(4);
const MIN_OPEN_NODES_PER_THREAD: u64 = 8;
/// Smaller frontiers all look alike, so light donors are asked again and again, and the transfers
/// saturate the leader. See `journal/decisions/thousand-machines.md`.
const MIN_OPEN_NODES_PER_WORKER: u64 = 128;
const OVERLOAD_COMMIT_SECONDS: f64 = 0.25;
/// The ledger's size, relative to the open node budget, above which all search is depth-first.
const LEDGER_CAP_FACTOR: u64 = 20;
/// Best-first engines open nodes far more slowly, and get this multiple of the open node budget.
const BEST_FIRST_BUDGET_FACTOR: u64 = 8;
const MAX_STRETCH: f64 = 64.0;
/// The assignments per worker and second at which the end of the tree counts as near, and at which
/// that is revoked. The rate is about the inverse of the remaining time.
const FINISHING_RATES: [f64; 2] = [0.06, 0.03];
/// Workers that finish their leaves gain little from best-first order, and its small leftover nodes
/// would all reach the leader during ramp-down. See `journal/decisions/leader-load.md`.
const FINISHING_STRETCH: f64 = 4.0;
/// The ramp-down of a smaller cluster does not saturate the leader.
const MIN_FINISHING_THREAD_COUNT: u64 = 4096;
/// A new leader keeps the pacing of its predecessor for this long, while the workers return.
const INHERITANCE_PERIOD: Duration = Duration::from_secs(15);

pub(crate) struct PacingController {
    pub pacing: Pacing,
    /// At least 1. It rises while the log is over its budget or commits are slow.
    stretch: f64,
    is_finishing: bool,
    inherited_until: Duration,
}

impl PacingController {
    pub fn new(now: Duration) -> Self {
        let inherited_until = now + INHERITANCE_PERIOD;
        Self { pacing: Pacing::default(), stretch: 1.0, is_finishing: false, inherited_until }
    }

    /// Adopts the pacing of a returning worker if it is that of a larger cluster.
    pub fn inherit_pacing(&mut self, pacing: Pacing, now: Duration) {
        if now < self.inherited_until && pacing.heartbeat_interval > self.pacing.heartbeat_interval
        {
            self.pacing = pacing;
        }
    }

    /// Called at each maintenance interval.
    pub fn update_pacing(
        &mut self,
        config: &SchedulerConfig,
        workers: &Workers,
        metrics: &SchedulerMetrics,
        open_node_count: u64,
        now: Duration,
    ) {
        let is_overloaded = metrics.checkpoint_bytes_per_second
            > config.log_bytes_per_second as f64
            || metrics.commit_latency_seconds > OVERLOAD_COMMIT_SECONDS;
        self.stretch =
            (self.stretch * if is_overloaded { 1.1 } else { 0.98 }).clamp(1.0, MAX_STRETCH);
        let finishing_rate = FINISHING_RATES[usize::from(self.is_finishing)];
        self.is_finishing = workers.thread_count() >= MIN_FINISHING_THREAD_COUNT
            && metrics.assignments_per_second > finishing_rate * workers.worker_count() as f64;
        let stretch = self.stretch.max(if self.is_finishing { FINISHING_STRETCH } else { 1.0 });

        // Rounding keeps the pacing constant, and unsent, while the inputs only fluctuate.
        let stretch = 1_u32 << stretch.log2().round() as u32;
        let worker_count = (workers.worker_count() as u32).next_power_of_two();
        let get_interval = |rate: u32| Duration::from_secs(1) * worker_count / rate;
        let base = Pacing::default();
        let heartbeat_interval = base.heartbeat_interval + get_interval(HEARTBEATS_PER_SECOND);
        let thread_count = workers.thread_count().next_power_of_two();
        let thread_interval = CHECKPOINT_INTERVAL_PER_THREAD * thread_count as u32;
        let checkpoint_interval =
            base.checkpoint_interval.max(heartbeat_interval).max(thread_interval);
        let node_share = if open_node_count > LEDGER_CAP_FACTOR * config.open_node_budget {
            0
        } else {
            config.open_node_budget / thread_count
        };
        let node_limit =
            node_share.min(base.open_node_limit_per_thread.into()) / u64::from(stretch);
        let threads_per_worker =
            workers.thread_count().div_ceil(workers.worker_count().max(1) as u64).max(1);
        let min_node_limit =
            MIN_OPEN_NODES_PER_THREAD.max(MIN_OPEN_NODES_PER_WORKER / threads_per_worker);
        let best_first_limit = (BEST_FIRST_BUDGET_FACTOR * node_share)
            .min(base.best_first_limit_per_thread.into())
            / u64::from(stretch);
        let previous = self.pacing;
        self.pacing = Pacing {
            heartbeat_interval,
            checkpoint_interval: (checkpoint_interval * stretch).min(MAX_CHECKPOINT_INTERVAL),
            load_interval: base.load_interval.max(get_interval(LOAD_REPORTS_PER_SECOND)),
            open_node_limit_per_thread: node_limit.max(min_node_limit) as u32,
            best_first_limit_per_thread: best_first_limit.max(min_node_limit) as u32,
        };
        self.inherit_pacing(previous, now);
    }
}

#[cfg(test)]
mod tests {
    use shunter_protocol::WorkerDescription;

    use super::*;
    use crate::ConnectionId;

    /// Returns the open node limit of one worker after each of `assignment_rates`.
    fn list_node_limits(thread_count: u32, assignment_rates: [f64; 4]) -> [u32; 4] {
        let (now, pacing) = (Duration::ZERO, Pacing::default());
        let description = WorkerDescription {
            process_id: 0,
            name: String::new(),
            thread_count,
            cache_id: 0,
            peer_address: None,
            version: String::new(),
        };
        let mut workers = Workers::default();
        workers.insert_worker(ConnectionId(0), description, pacing, false, now);
        let mut controller = PacingController::new(now);
        assignment_rates.map(|assignments_per_second| {
            let metrics =
                SchedulerMetrics { assignments_per_second, ..SchedulerMetrics::default() };
            controller.update_pacing(&SchedulerConfig::default(), &workers, &metrics, 0, now);
            controller.pacing.open_node_limit_per_thread
        })
    }

    #[test]
    fn only_a_large_cluster_shrinks_its_frontiers_while_workers_finish_often() {
        let assignment_rates = [0.05, 0.2, 0.05, 0.01];
        assert_eq!(list_node_limits(4096, assignment_rates), [122, 30, 30, 122]);
        assert_eq!(list_node_limits(1024, assignment_rates), [488; 4]);
    }
}
