//! The separation phase of a round on the combiner.

use std::{
    cell::RefCell,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_clock::Instant;
use shunter_first_order::Executor;
use shunter_task::{TaskContext, TaskKind};

use crate::{
    SeparateSource, distribution::Distributor, packing::decode_payload,
    region_loop::SeparationResult, separate_source::RegionBatch,
};

/// Results are awaited for this multiple of the duration of their batch, and for the relay delay.
const TIMEOUT_FACTOR: f64 = 1.1;
const RELAY_DELAY: Duration = Duration::from_millis(500);
/// The combiner gives each of its own regions one step, up to this long after the duration.
const MAX_OVERRUN: Duration = Duration::from_secs(4);
pub const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Returns the share of the regions that a round does not wait for. It rises from 0 at the end of the `duration` to
/// 1 at the timeout, so a lost or busy worker delays a round in proportion to its regions.
fn compute_straggler_share(duration: Duration, elapsed: Duration) -> f64 {
    let max_delay = duration.mul_f64(TIMEOUT_FACTOR - 1.0) + RELAY_DELAY;
    elapsed.saturating_sub(duration).div_duration_f64(max_delay)
}

/// Sends the regions of one round, and receives their results.
pub struct Collection<'a> {
    source: &'a SeparateSource,
    round_count: usize,
    started_at: Instant,
    duration: Duration,
    region_count: usize,
    state: RefCell<CollectionState<'a>>,
}

struct CollectionState<'a> {
    distributor: &'a mut Distributor,
    results: Vec<SeparationResult>,
    missing_count: usize,
    polled_at: Instant,
    last_result_at: Instant,
}

impl<'a> Collection<'a> {
    /// The combiner takes regions for `thread_count` threads.
    pub fn new(
        source: &'a SeparateSource,
        distributor: &'a mut Distributor,
        batch: RegionBatch,
        thread_count: usize,
        executor: &Executor,
    ) -> Self {
        let (round_count, duration) = (batch.settings.round_count, batch.duration);
        let (region_count, started_at) = (batch.regions.len(), Instant::now());
        source.set_batch(Some(distributor.divide_batch(&source.job, batch, thread_count)));
        distributor.encode_shares(executor);
        distributor.send_shares(&source.job);
        let state = CollectionState {
            distributor,
            results: Vec::new(),
            missing_count: region_count,
            polled_at: started_at,
            last_result_at: started_at,
        };
        Self { source, round_count, started_at, duration, region_count, state: state.into() }
    }

    /// Separates the regions of the combiner on `thread_count` threads, so the loop advances even if no
    /// task of [`TaskKind::Separate`] runs. The calling thread first runs `serial_work`.
    pub fn separate_regions(
        &self,
        context: &mut dyn TaskContext,
        thread_count: usize,
        serial_work: impl FnOnce(),
    ) {
        let mut random = Xoshiro256PlusPlus::from_rng(context.get_random());
        let (source, is_stopped) = (self.source, &AtomicBool::new(false));
        let deadline = self.started_at + self.duration + MAX_OVERRUN;
        let should_stop = || {
            if self.poll_messages() {
                let is_combiner = source.job.get_assignment().is_combiner[TaskKind::Relax];
                let is_requested = source.job.is_state_requested(TaskKind::Relax);
                let is_late = Instant::now() > deadline || self.state.borrow().missing_count == 0;
                is_stopped.fetch_or(
                    is_late || is_requested || context.should_stop() || !is_combiner,
                    Relaxed,
                );
            }
            is_stopped.load(Relaxed)
        };
        let separate_until = |mut random: Xoshiro256PlusPlus, should_stop: &dyn Fn() -> bool| {
            while source.count_usable_threads() > 0 {
                if !source.separate_region(&mut random, false, should_stop) {
                    std::thread::sleep(POLL_INTERVAL);
                }
                if should_stop() {
                    break;
                }
            }
        };
        let settings = shunter_settings::Scope::get_current();
        std::thread::scope(|scope| {
            let threads =
                Vec::from_iter((1..thread_count.min(source.count_usable_threads())).map(|_| {
                    let random = Xoshiro256PlusPlus::from_rng(&mut random);
                    let separate = move || separate_until(random, &|| is_stopped.load(Relaxed));
                    scope.spawn(|| settings.run_inside(separate))
                }));
            serial_work();
            separate_until(random, &should_stop);
            while !threads.iter().all(|thread| thread.is_finished()) && !should_stop() {
                std::thread::sleep(POLL_INTERVAL);
            }
        });
        self.receive_results();
    }

    /// Returns whether enough results have arrived, or this process is about to exit. The next round takes the
    /// cuts of the others.
    pub fn is_complete(&self) -> bool {
        self.poll_messages();
        let share = compute_straggler_share(self.duration, self.started_at.elapsed());
        self.state.borrow().missing_count as f64 <= share * self.region_count as f64
            || self.source.job.is_state_requested(TaskKind::Relax)
    }

    /// Returns the results, with the late ones of earlier rounds.
    pub fn take_results(self) -> Vec<SeparationResult> {
        self.receive_results();
        self.source.discard_unclaimed_regions();
        let state = self.state.into_inner();
        state.distributor.finish_round(state.last_result_at - self.started_at);
        state.results
    }

    /// Sends regions and receives results. Returns whether a poll was due.
    pub fn poll_messages(&self) -> bool {
        let is_due = self.state.borrow().polled_at.elapsed() > POLL_INTERVAL;
        if is_due {
            self.state.borrow_mut().distributor.send_shares(&self.source.job);
            self.receive_results();
        }
        is_due
    }

    fn receive_results(&self) {
        let state = &mut *self.state.borrow_mut();
        for message in self.source.job.take_messages(TaskKind::Relax) {
            let Some(result) = decode_payload::<SeparationResult>(&message.payload) else {
                continue;
            };
            if result.round_count == self.round_count && !result.is_continuation {
                state.missing_count = state.missing_count.saturating_sub(1);
                state.last_result_at = Instant::now();
                state.distributor.record_seconds(message.sender_index, result.seconds);
            }
            state.results.push(result);
        }
        state.polled_at = Instant::now();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_waits_for_all_regions_until_its_duration_and_for_none_after_the_timeout() {
        let compute_share = |elapsed_ms| {
            compute_straggler_share(Duration::from_secs(5), Duration::from_millis(elapsed_ms))
        };
        assert_eq!(compute_share(5000), 0.0);
        assert!((0.09..0.11).contains(&compute_share(5100)) && compute_share(6001) >= 1.0);
    }
}
