//! Limits the bytes per second of one kind of the leader's traffic.

use std::time::Duration;

/// Unused bandwidth accumulates for this long.
const BURST_DURATION: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct RateLimiter<const BYTES_PER_SECOND: u32> {
    /// When the recorded bytes have been sent at the rate.
    idle_at: Duration,
}

impl<const BYTES_PER_SECOND: u32> RateLimiter<BYTES_PER_SECOND> {
    /// Returns the earliest time for the next message, which may have any size.
    pub fn get_next_send_time(&self) -> Duration {
        self.idle_at.saturating_sub(BURST_DURATION)
    }

    pub fn record_bytes(&mut self, byte_count: usize, now: Duration) {
        self.idle_at =
            self.idle_at.max(now) + Duration::from_secs(byte_count as u64) / BYTES_PER_SECOND;
    }
}
