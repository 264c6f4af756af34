//! The separation phase of a round on the combiner.

use std::{
    cell::{Cell, RefCell},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_task::{TaskContext, TaskKind};

use crate::{
    SeparateSource, method_scores::BASE_METHOD_COUNT, packing::decode_payload,
    separate_source::SeparationResult,
};

const MAX_SEPARATION_DURATION: Duration = Duration::from_secs(5);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Separates on `thread_count` threads, until they and the tasks of all processes have together spent
/// `budget_seconds` on the solution of this round. So the loop advances even if no such task runs.
pub fn collect_results(
    source: &SeparateSource,
    context: &mut dyn TaskContext,
    thread_count: usize,
    round_count: usize,
    region_count: usize,
    budget_seconds: f64,
) -> Vec<SeparationResult> {
    let mut random = Xoshiro256PlusPlus::from_rng(context.get_random());
    let (results, remaining_seconds) = (RefCell::new(Vec::new()), Cell::new(budget_seconds));
    let missing_region_count = Cell::new(region_count);
    let receive_results = || {
        let messages = source.job.take_messages(TaskKind::Relax).into_iter();
        let received = messages
            .filter_map(|message| decode_payload::<Vec<SeparationResult>>(&message.payload));
        for result in received.flatten() {
            if result.round_count == round_count {
                remaining_seconds.update(|seconds| seconds - result.seconds);
                missing_region_count.update(|count| {
                    count.saturating_sub((result.method + 1 == BASE_METHOD_COUNT).into())
                });
            }
            results.borrow_mut().push(result);
        }
    };
    let (is_stopped, started_at) = (&AtomicBool::new(false), Instant::now());
    let polled_at = Cell::new(started_at);
    let should_stop = || {
        if polled_at.get().elapsed() > STOP_POLL_INTERVAL {
            polled_at.set(Instant::now());
            receive_results();
            let is_combiner = source.job.get_assignment().is_combiner[TaskKind::Relax];
            let is_due = remaining_seconds.get() < 0.0 && missing_region_count.get() == 0
                || started_at.elapsed() > MAX_SEPARATION_DURATION;
            is_stopped.fetch_or(is_due || context.should_stop() || !is_combiner, Relaxed);
        }
        is_stopped.load(Relaxed)
    };
    let separate_until = |mut random: Xoshiro256PlusPlus, should_stop: &dyn Fn() -> bool| {
        while source.separate_region(&mut random, should_stop) && !should_stop() {}
        is_stopped.store(true, Relaxed);
    };
    std::thread::scope(|scope| {
        for _ in 1..thread_count {
            let random = Xoshiro256PlusPlus::from_rng(&mut random);
            let should_stop =
                move || is_stopped.load(Relaxed) || started_at.elapsed() > MAX_SEPARATION_DURATION;
            scope.spawn(move || separate_until(random, &should_stop));
        }
        separate_until(random, &should_stop);
    });
    receive_results();
    results.into_inner()
}
