//! Decides when the combiner publishes a state. Each replica writes every state, so their rate is limited for
//! the whole job: each state tells the next combiner when its successor is due.

use std::time::Duration;

use shunter_clock::Instant;

/// The interval between two states of one combiner doubles within this range, in seconds.
const MIN_INTERVAL_SECONDS: f64 = 1.0;
const MAX_INTERVAL_SECONDS: f64 = 7.0;
/// Late rounds gain little, so the interval grows beyond that range with the age of the job, until the states have this rate.
const STATE_BYTES_PER_SECOND: f64 = 400_000.0;
const INTERVAL_AGE_SHARE: f64 = 0.15;
/// A state that is published early, as at a handover, delays its successor by at most this many intervals.
const MAX_DELAY_INTERVALS: f64 = 2.0;

/// See [`STATE_BYTES_PER_SECOND`].
pub fn compute_paced_seconds(byte_count: usize, age_seconds: f64) -> f64 {
    (byte_count as f64 / STATE_BYTES_PER_SECOND).min(INTERVAL_AGE_SHARE * age_seconds)
}

pub struct StatePacer {
    /// The time of the last publication, or of the takeover.
    updated_at: Instant,
    /// The least time from `updated_at` to the next state.
    interval_seconds: f64,
    /// The time from `updated_at` until the rate allows a state. It is negative after a late state.
    delay_seconds: f64,
}

impl StatePacer {
    pub fn new(now: Instant) -> Self {
        Self { updated_at: now, interval_seconds: MIN_INTERVAL_SECONDS, delay_seconds: 0.0 }
    }

    /// Continues from a state with the interval `paced_seconds`, whose successor is due in `delay_seconds`.
    /// An immediate successor would have no progress.
    pub fn from_state(now: Instant, paced_seconds: f64, delay_seconds: f64) -> Self {
        Self {
            updated_at: now,
            interval_seconds: paced_seconds.clamp(MIN_INTERVAL_SECONDS, MAX_INTERVAL_SECONDS),
            delay_seconds: delay_seconds.min(MAX_DELAY_INTERVALS * paced_seconds),
        }
    }

    pub fn get_due_time(&self) -> Instant {
        self.updated_at + Duration::from_secs_f64(self.interval_seconds.max(self.delay_seconds))
    }

    /// Returns how long a due state may wait for the end of a round.
    pub fn get_interval(&self) -> Duration {
        Duration::from_secs_f64(self.interval_seconds)
    }

    /// Records a state with the interval `paced_seconds`, and returns the seconds until the rate allows its successor.
    pub fn record_state(&mut self, now: Instant, paced_seconds: f64) -> f64 {
        let remaining_seconds = self.delay_seconds - (now - self.updated_at).as_secs_f64();
        *self = Self {
            updated_at: now,
            interval_seconds: MAX_INTERVAL_SECONDS.min(2.0 * self.interval_seconds),
            delay_seconds: (remaining_seconds + paced_seconds)
                .clamp(0.0, MAX_DELAY_INTERVALS * paced_seconds),
        };
        self.delay_seconds
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_states_become_rarer_with_the_age_until_they_have_their_rate() {
        let intervals = [20.0, 200.0, 2000.0].map(|age| compute_paced_seconds(16_000_000, age));
        assert_eq!(intervals, [3.0, 30.0, 40.0]);
    }

    /// Every third combiner publishes at its end, and each state waits 5 s for the end of a round.
    #[test]
    fn rate_does_not_depend_on_the_state_size_or_the_lifetime_of_combiners() {
        let start = Instant::now();
        for byte_count in [8_000_000, 16_000_000] {
            for lifetime_seconds in [20, 45, 100, 3600] {
                let paced_seconds = compute_paced_seconds(byte_count, 1000.0);
                let (mut pacer, mut due_seconds, mut state_count) =
                    (StatePacer::new(start), 0.0, 0);
                for seconds in 1..=3600 {
                    let now = start + Duration::from_secs(seconds);
                    if seconds % (3 * lifetime_seconds) == 0
                        || now >= pacer.get_due_time() + Duration::from_secs(5)
                    {
                        due_seconds = seconds as f64 + pacer.record_state(now, paced_seconds);
                        state_count += 1;
                    }
                    if seconds % lifetime_seconds == 0 {
                        let delay_seconds = due_seconds - seconds as f64;
                        pacer = StatePacer::from_state(now, paced_seconds, delay_seconds);
                    }
                }
                let ratio = (state_count * byte_count) as f64 / 3600.0 / STATE_BYTES_PER_SECOND;
                assert!((0.95..1.05).contains(&ratio), "{byte_count}, {lifetime_seconds}: {ratio}");
            }
        }
    }
}
