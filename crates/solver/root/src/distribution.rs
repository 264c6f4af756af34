//! Divides the regions of a round among the processes, by the threads that each has recently spent on
//! them.

use std::time::Duration;

use shunter_clock::Instant;
use shunter_first_order::Executor;
use shunter_task::{Assignment, Job, Recipient, TaskKind};

use crate::{packing::encode_payload, region::RegionSource, separate_source::RegionBatch};

/// A process counts as having at least this many threads, so that it is tried again.
const MIN_THREAD_COUNT: f64 = 0.25;
/// The share of its threads that a process is expected to separate with, until it is measured.
const EXPECTED_SHARE: f64 = 0.5;
/// The first rounds guide the first dives, and are too short to wait for the threads of other processes.
/// So a combiner that separates takes all of their regions too.
const REDUNDANT_ROUND_COUNT: usize = 4;
/// The weight of the last round in the thread count of a process.
const SMOOTHING: f64 = 0.5;

#[derive(Clone, Copy)]
struct ProcessLoad {
    thread_count: f64,
    /// What it has spent in the current round, if it has regions.
    seconds: Option<f64>,
}

pub struct Distributor {
    /// By process index.
    loads: Vec<ProcessLoad>,
    /// `None` until the first round has ended.
    thread_count: Option<f64>,
    /// The estimate that the current round was divided for.
    expected_thread_count: f64,
    /// With the index of their process.
    unsent_shares: Vec<(usize, RegionBatch)>,
    divided_at: Instant,
}

fn estimate_process_thread_count(assignment: &Assignment) -> f64 {
    EXPECTED_SHARE * assignment.cluster_thread_count as f64 / assignment.process_count.max(1) as f64
}

impl Distributor {
    pub fn new() -> Self {
        Self {
            loads: Vec::new(),
            thread_count: None,
            expected_thread_count: 0.0,
            unsent_shares: Vec::new(),
            divided_at: Instant::now(),
        }
    }

    /// Returns the mean number of threads that separated in the last round, or a guess before the first.
    pub fn estimate_thread_count(&self, assignment: &Assignment) -> f64 {
        let other_count = assignment.process_count.saturating_sub(1) as f64;
        self.thread_count.unwrap_or(other_count * estimate_process_thread_count(assignment))
    }

    /// Returns the share of this process, which has at least `thread_count` threads for it, or none.
    pub fn divide_batch(
        &mut self,
        job: &Job,
        mut batch: RegionBatch,
        thread_count: usize,
    ) -> RegionBatch {
        let assignment = job.get_assignment();
        self.expected_thread_count = self.estimate_thread_count(&assignment);
        let initial_load =
            ProcessLoad { thread_count: estimate_process_thread_count(&assignment), seconds: None };
        self.loads.resize(assignment.process_count, initial_load);
        let own_count = &mut self.loads[assignment.process_index].thread_count;
        *own_count = if thread_count == 0 { 0.0 } else { own_count.max(thread_count as f64) };
        let total_count: f64 = self.loads.iter().map(|load| load.thread_count).sum();
        let regions_per_thread = batch.regions.len() as f64 / total_count;
        let mut copies = Vec::new();
        // The remainder varies, so that each process of a large cluster gets a region at times.
        let mut quota = (0.618 * batch.settings.round_count as f64).fract();
        for (index, load) in self.loads.iter_mut().enumerate() {
            if index == assignment.process_index {
                load.seconds = Some(0.0);
                continue;
            }
            quota = quota.fract() + load.thread_count * regions_per_thread;
            let regions =
                batch.regions.split_off(batch.regions.len().saturating_sub(quota as usize));
            load.seconds = (!regions.is_empty()).then_some(0.0);
            if !regions.is_empty() {
                if thread_count > 0 && batch.settings.round_count <= REDUNDANT_ROUND_COUNT {
                    copies.extend_from_slice(&regions);
                }
                let settings = batch.settings.clone();
                self.unsent_shares.push((index, RegionBatch { regions, settings, ..batch }));
            }
        }
        self.divided_at = Instant::now();
        batch.regions.append(&mut copies);
        batch
    }

    /// Packs the regions of the other processes on the threads of `executor`.
    pub fn encode_shares(&mut self, executor: &Executor) {
        let regions = self.unsent_shares.iter_mut().flat_map(|share| &mut share.1.regions);
        executor.map(regions, RegionSource::encode_region);
    }

    /// Sends as many shares as the bandwidth allows now, each with the time that is left of the round.
    pub fn send_shares(&mut self, job: &Job) {
        while !job.is_congested(TaskKind::Separate)
            && let Some((index, mut share)) = self.unsent_shares.pop()
        {
            share.duration = share.duration.saturating_sub(self.divided_at.elapsed());
            job.send_message(TaskKind::Separate, Recipient::Process(index), encode_payload(&share));
        }
    }

    pub fn record_seconds(&mut self, process_index: usize, seconds: f64) {
        if let Some(ProcessLoad { seconds: Some(total), .. }) = self.loads.get_mut(process_index) {
            *total += seconds;
        }
    }

    pub fn finish_round(&mut self, duration: Duration) {
        self.unsent_shares.clear();
        let mut total_count = 0.0;
        for load in &mut self.loads {
            let Some(seconds) = load.seconds.take() else { continue };
            let thread_count = seconds / duration.as_secs_f64().max(1e-3);
            total_count += thread_count;
            load.thread_count +=
                SMOOTHING * (thread_count.max(MIN_THREAD_COUNT) - load.thread_count);
        }
        // Fewer regions would be measured as fewer threads again, so a late round at most halves the estimate.
        let floor = if total_count > 0.0 { SMOOTHING * self.expected_thread_count } else { 0.0 };
        self.thread_count = Some(f64::max(total_count, floor));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::RootFixture;

    #[test]
    fn each_region_goes_to_one_process_and_shares_follow_the_measured_threads() {
        let (mut fixture, job) = (RootFixture::new(), Job::new(1, true, |_| {}));
        job.set_assignment(Assignment { process_count: 3, ..job.get_assignment() });
        let (mut distributor, mut counts) = (Distributor::new(), Vec::new());
        for round_count in 5..15 {
            let mut batch = fixture.create_batch();
            batch.settings.round_count = round_count;
            batch.regions = vec![batch.regions[0].clone(); 50];
            let own_share = distributor.divide_batch(&job, batch, 2);
            let shares = distributor.unsent_shares.iter().map(|share| &share.1);
            counts =
                [&own_share].into_iter().chain(shares).map(|share| share.regions.len()).collect();
            assert_eq!(counts.iter().sum::<usize>(), 50);
            distributor.record_seconds(0, 2.0);
            distributor.record_seconds(1, 4.0);
            distributor.finish_round(Duration::from_secs(1));
        }
        assert!(matches!(counts[..], [15..=17, 31..=33, 1..=3]), "{counts:?}");
        assert_eq!(distributor.estimate_thread_count(&job.get_assignment()), 6.0);
    }
}
