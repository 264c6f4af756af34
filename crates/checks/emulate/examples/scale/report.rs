//! The figures of a run, from its samples.

use std::time::Duration;

use serde::Serialize;
use serde_json::{Value, json};
use shunter_coordinator::SchedulerMetrics;
use shunter_emulate::{Monitor, SyntheticTree};

use crate::{
    Arguments, Event,
    replica::{JobProgress, LeaderStatus},
};

/// A dip that begins within this time of an event is attributed to it.
const EVENT_WINDOW_SECONDS: f64 = 15.0;

#[derive(Serialize)]
pub struct Sample {
    pub seconds: f64,
    pub thread_count: u64,
    pub busy_thread_count: u64,
    pub evaluated_node_count: u64,
    pub open_node_count: u64,
    pub pool_size: usize,
    pub leader_id: u64,
    pub leader_cpu_seconds: f64,
    pub leader_peak_resident_bytes: u64,
    pub metrics: SchedulerMetrics,
}

impl Sample {
    fn get_busy_fraction(&self) -> f64 {
        self.busy_thread_count as f64 / self.thread_count as f64
    }
}

fn summarize_latencies(mut latencies: Vec<Duration>) -> Value {
    latencies.sort();
    let get_percentile = |percent: usize| {
        latencies.get(latencies.len().saturating_sub(1) * percent / 100).map(Duration::as_secs_f64)
    };
    json!({ "p50": get_percentile(50), "p99": get_percentile(99), "max": get_percentile(100) })
}

#[derive(Default, Serialize)]
pub struct Recording {
    pub samples: Vec<Sample>,
    pub events: Vec<(f64, Event)>,
}

impl Recording {
    pub fn summarize_run(
        &self,
        arguments: &Arguments,
        status: &LeaderStatus,
        job: &JobProgress,
        tree: &SyntheticTree,
        monitor: &Monitor,
    ) -> Value {
        let find_first = |condition: fn(&Sample) -> bool| {
            Some(self.samples.iter().find(|sample| condition(sample))?.seconds)
        };
        let first_node_seconds = find_first(|sample| sample.evaluated_node_count > 0);
        let saturated_seconds = find_first(|sample| sample.get_busy_fraction() >= 0.95);
        let last_busy = self.samples.iter().rfind(|sample| sample.get_busy_fraction() >= 0.9);
        let end_seconds = self.samples.last().map_or(0.0, |sample| sample.seconds);
        let thread_seconds = job.statistics.thread_seconds;
        let events: Vec<_> = self
            .events
            .iter()
            .map(|&(seconds, event)| {
                self.summarize_event(seconds, event, arguments.time_limit.is_some())
            })
            .collect();
        json!({
            "cluster": format!("{} x {} emulated threads", arguments.workers, arguments.threads),
            "status": job.status,
            "wall_seconds": end_seconds,
            "busy_fraction": thread_seconds.search / thread_seconds.get_total(),
            "discarded_fraction": thread_seconds.discarded / thread_seconds.get_total(),
            "evaluated_over_tree_nodes": monitor.get_node_count() as f64 / tree.count_nodes() as f64,
            "first_node_seconds": first_node_seconds,
            "ramp_up_seconds": saturated_seconds.zip(first_node_seconds).map(|(end, start)| end - start),
            "ramp_down_seconds": last_busy.map(|sample| end_seconds - sample.seconds),
            "seconds_below_90_percent_after_ramp_up": saturated_seconds.map(|start| self.sum_seconds_below(0.9, start)),
            "leader_cores": self.measure_leader_cores(),
            "leader_peak_megabytes": self.samples.iter().map(|sample| sample.leader_peak_resident_bytes / 1_000_000).max(),
            "max_open_node_count": self.samples.iter().map(|sample| sample.open_node_count).max(),
            "snapshot_bytes_per_open_node": (job.open_node_count > 0).then(|| job.snapshot_bytes as f64 / job.open_node_count as f64),
            "incumbent_latency_seconds": summarize_latencies(monitor.take_latencies()),
            "vector_latency_seconds": summarize_latencies(monitor.take_vector_latencies()),
            "events": events,
            "last_leader": status.metrics,
        })
    }

    fn sum_seconds_below(&self, busy_fraction: f64, start_seconds: f64) -> f64 {
        (self.samples.iter().zip(&self.samples[1..]))
            .filter(|(_, later)| {
                later.seconds > start_seconds && later.get_busy_fraction() < busy_fraction
            })
            .map(|(earlier, later)| later.seconds - earlier.seconds)
            .sum()
    }

    /// Averages over the intervals that lie within the term of one leader.
    fn measure_leader_cores(&self) -> f64 {
        let (mut cpu_seconds, mut wall_seconds) = (0.0, 0.0);
        for (earlier, later) in self.samples.iter().zip(&self.samples[1..]) {
            if earlier.leader_id == later.leader_id
                && earlier.leader_cpu_seconds <= later.leader_cpu_seconds
            {
                cpu_seconds += later.leader_cpu_seconds - earlier.leader_cpu_seconds;
                wall_seconds += later.seconds - earlier.seconds;
            }
        }
        cpu_seconds / wall_seconds
    }

    fn summarize_event(&self, event_seconds: f64, event: Event, has_time_limit: bool) -> Value {
        let next_event_seconds =
            self.events.iter().map(|event| event.0).find(|&seconds| seconds > event_seconds);
        // The samples of the last second may show workers that have heard of the time limit.
        let is_steady = |sample: &&Sample| match has_time_limit {
            true => self.samples.last().is_some_and(|last| sample.seconds < last.seconds - 1.0),
            false => sample.get_busy_fraction() >= 0.95,
        };
        let steady_end = self.samples.iter().rfind(is_steady).map(|sample| sample.seconds);
        let window_end = (next_event_seconds.or(steady_end).unwrap_or(f64::INFINITY))
            .min(event_seconds + EVENT_WINDOW_SECONDS);
        let after = || self.samples.iter().filter(move |sample| sample.seconds > event_seconds);
        let window = || after().take_while(|sample| sample.seconds < window_end);
        let last_dip = window().filter(|sample| sample.get_busy_fraction() < 0.95).last();
        let recovery = last_dip.map_or(Some(event_seconds), |dip| {
            let mut later = after().filter(|sample| sample.seconds > dip.seconds);
            Some(later.find(|sample| sample.get_busy_fraction() >= 0.95)?.seconds)
        });
        // A new leader starts its counters at zero.
        let previous_count = after().next().map_or(0, |sample| sample.metrics.checkpoint_count);
        let first_commit = after().find(|sample| {
            (1..previous_count).contains(&sample.metrics.checkpoint_count)
                && sample.metrics.commit_latency_seconds > 0.0
        });
        json!({
            "event": event,
            "lowest_busy_fraction": window().map(Sample::get_busy_fraction).reduce(f64::min),
            "seconds_to_95_percent_busy": recovery.map(|seconds| seconds - event_seconds),
            "seconds_to_first_commit": first_commit
                .filter(|_| matches!(event, Event::KillLeader | Event::RestartReplicas))
                .map(|sample| sample.seconds - event_seconds),
        })
    }
}
