//! The threads that a job claims before later jobs get any.

/// About what a thread loses when it moves to another job and back. A job claims one thread for each
/// this many thread-seconds that it has had, so it never displaces more work than it has done.
const MOVE_COST_SECONDS: f64 = 2.0;
/// A move costs a worker the loading of two models, so a lower estimate has to last this long.
const WINDOW_SECONDS: f64 = 10.0;
/// A job whose search has ended keeps its workers this long for the switch to another level.
const SWITCH_TIMEOUT_SECONDS: f64 = 3.0;

/// The maximum of the policy's recent estimates. All times are running times of the job.
pub(super) struct Demand {
    /// Of the previous window and the current one.
    maxima: [u64; 2],
    window_end_seconds: f64,
    /// When the job began to wait for a switch of its level.
    search_end_seconds: Option<f64>,
}

impl Demand {
    pub fn new(running_seconds: f64) -> Self {
        Self {
            maxima: [u64::MAX, 0],
            window_end_seconds: running_seconds + WINDOW_SECONDS,
            search_end_seconds: None,
        }
    }

    /// A `thread_count` of 0 means that no worker has reported.
    pub fn record_estimate(&mut self, thread_count: usize, running_seconds: f64) {
        if running_seconds >= self.window_end_seconds {
            self.maxima = [self.maxima[1], 0];
            self.window_end_seconds = running_seconds + WINDOW_SECONDS;
        }
        let estimate = if thread_count == 0 { u64::MAX } else { thread_count as u64 };
        self.maxima[1] = self.maxima[1].max(estimate);
    }

    pub fn record_search_end(&mut self, has_ended: bool, running_seconds: f64) {
        self.search_end_seconds =
            has_ended.then(|| self.search_end_seconds.unwrap_or(running_seconds));
    }

    pub fn is_switch_overdue(&self, running_seconds: f64) -> bool {
        self.search_end_seconds
            .is_some_and(|seconds| running_seconds >= seconds + SWITCH_TIMEOUT_SECONDS)
    }

    pub fn get_measured_thread_count(&self) -> Option<u64> {
        self.maxima.into_iter().max().filter(|&count| count < u64::MAX)
    }

    pub fn get_thread_count(&self, thread_seconds: f64) -> u64 {
        let earned_count = (thread_seconds / MOVE_COST_SECONDS) as u64;
        self.maxima[0].max(self.maxima[1]).min(earned_count).max(1)
    }
}
