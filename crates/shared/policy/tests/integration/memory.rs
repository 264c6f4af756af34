//! The memory controller against simulated processes.

use shunter_policy::{MemoryController, MemoryUsage};

const LIMIT_BYTES: u64 = 1_000_000;

/// Returns the resident bytes and the usable threads after each measurement. The frontier gains up to
/// 100 nodes between two of them.
fn simulate_process(
    estimated_thread_bytes: usize,
    compute_resident_bytes: impl Fn(usize, usize, usize) -> usize,
) -> Vec<(u64, usize)> {
    let mut controller = MemoryController::new(32, estimated_thread_bytes);
    let (mut resident_bytes, mut node_count) = (compute_resident_bytes(0, 0, 0) as u64, 0);
    let run_step = |step| {
        let usage = MemoryUsage { resident_bytes, limit_bytes: LIMIT_BYTES };
        controller.handle_usage(usage, node_count);
        node_count = controller.get_max_open_node_count().min(node_count + 100);
        let thread_count = controller.get_usable_thread_count();
        resident_bytes = compute_resident_bytes(step, thread_count, node_count) as u64;
        (resident_bytes, thread_count)
    };
    (0..400).map(run_step).collect()
}

#[test]
fn only_the_threads_that_fit_start() {
    let steps = simulate_process(100_000, |_, thread_count, _| 200_000 + 100_000 * thread_count);
    assert!(steps.iter().all(|&step| step == (800_000, 6)), "{steps:?}");
}

#[test]
fn a_wrong_estimate_is_corrected_in_both_directions() {
    for estimated_thread_bytes in [20_000, 200_000] {
        let steps = simulate_process(estimated_thread_bytes, |_, count, _| 50_000 * count);
        assert!(steps[20..].iter().all(|step| (600_000..900_000).contains(&step.0)), "{steps:?}");
    }
}

#[test]
fn a_growing_frontier_is_bounded_without_parking_a_thread() {
    let steps = simulate_process(10_000, |_, count, node_count| 10_000 * count + 100 * node_count);
    assert!(steps.iter().all(|&(bytes, count)| bytes < 800_000 && count == 32), "{steps:?}");
    assert!(steps[399].0 > 700_000);
}

#[test]
fn threads_resume_after_a_peak() {
    let get_peak_bytes = |step| if (10..30).contains(&step) { 600_000 } else { 0 };
    let steps = simulate_process(20_000, |step, count, _| get_peak_bytes(step) + 20_000 * count);
    assert!(steps[29].0 < LIMIT_BYTES && steps[399].1 == 32, "{steps:?}");
}

#[test]
fn small_threads_keep_running_above_the_limit() {
    let steps = simulate_process(100, |_, thread_count, _| 2_000_000 + 100 * thread_count);
    assert!(steps.iter().all(|step| step.1 == 32));
}
