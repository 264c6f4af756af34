//! The timeout of a Raft request that carries no entries.

use std::time::Duration;

/// The ratio of the timeout to the recent response time, and so its growth after each expiry.
const TIMEOUT_FACTOR: u32 = 4;

/// The decaying maximum of one peer's response times. An expired request counts with its timeout.
#[derive(Default)]
pub(crate) struct ResponseTime(Duration);

impl ResponseTime {
    pub fn record_duration(&mut self, duration: Duration) {
        self.0 = duration.max(self.0 * 7 / 8);
    }

    /// Returns `soft_ttl`, which is openraft's deadline, unless the peer has been too slow for it:
    /// with a fixed deadline, replicas with a slow disk or link could never elect a leader.
    pub fn compute_timeout(&self, soft_ttl: Duration, max_timeout: Duration) -> Duration {
        (TIMEOUT_FACTOR * self.0).min(max_timeout).max(soft_ttl)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_exceeds_the_deadline_only_while_the_peer_is_slow() {
        let mut response_time = ResponseTime::default();
        let mut run_request = |response_ms| {
            let timeout =
                response_time.compute_timeout(Duration::from_millis(75), Duration::from_secs(2));
            response_time.record_duration(timeout.min(Duration::from_millis(response_ms)));
            timeout.as_millis()
        };
        assert_eq!([1, 1, 900, 900, 900, 900].map(&mut run_request), [75, 75, 75, 300, 1200, 2000]);
        assert_eq!([1; 32].map(run_request)[31], 75);
    }
}
