//! A deadline that a suspension of this process does not use up, since that says nothing about the cluster.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The time between two readings counts at most this much.
const MAX_STEP: Duration = Duration::from_secs(3);

/// The remaining time, and the instant of its last reading.
pub(crate) struct Deadline(Mutex<(Duration, Instant)>);

impl Deadline {
    pub fn new(timeout: Duration) -> Self {
        Self(Mutex::new((timeout, Instant::now())))
    }

    pub fn reset_timeout(&self, timeout: Duration) {
        *self.0.lock() = (timeout, Instant::now());
    }

    pub fn read_remaining_time(&self) -> Duration {
        let ((remaining, read_at), now) = (&mut *self.0.lock(), Instant::now());
        *remaining = remaining.saturating_sub(MAX_STEP.min(now - std::mem::replace(read_at, now)));
        *remaining
    }

    pub fn has_expired(&self) -> bool {
        self.read_remaining_time().is_zero()
    }

    /// Returns `None` if the deadline expires before `future` is ready.
    pub async fn run_future<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        let expiry = async {
            while !self.has_expired() {
                sleep(POLL_INTERVAL.min(self.read_remaining_time())).await;
            }
        };
        tokio::select! {
            biased;
            output = future => Some(output),
            () = expiry => None,
        }
    }
}
