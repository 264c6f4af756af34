//! Limits how many attempts of a process may be long or large at the same time.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

/// While a submission is due, one attempt keeps to at most this duration.
const SHORT_SECONDS: f64 = 0.1;
/// Half of the attempts keep to this share of the age of the search.
const MEDIUM_AGE_SHARE: f64 = 0.05;
/// In matrix entries. A dive or a choice search needs 100 to 300 bytes for each.
const MAX_ORDINARY_SIZE: usize = 400_000;
/// One in this many attempts may be larger,
const ATTEMPTS_PER_LARGE_ATTEMPT: usize = 8;
/// for this share of the age. After longer, its result conflicts with what was merged meanwhile.
const LARGE_AGE_SHARE: f64 = 0.25;

/// Limits on the expected duration of an attempt.
#[derive(Clone, Copy)]
pub(crate) struct AttemptLimits {
    max_seconds: f64,
    max_large_seconds: f64,
}

impl AttemptLimits {
    pub const NONE: Self = Self { max_seconds: f64::INFINITY, max_large_seconds: f64::INFINITY };

    pub fn limit_seconds(self, max_seconds: f64) -> Self {
        Self { max_seconds: self.max_seconds.min(max_seconds), ..self }
    }

    /// Returns the limit for a neighbourhood of `size` matrix entries.
    pub fn get_max_seconds(self, size: usize) -> f64 {
        self.max_seconds.min(if size > MAX_ORDINARY_SIZE {
            self.max_large_seconds
        } else {
            f64::INFINITY
        })
    }
}

/// The numbers of short, medium, long and large attempts.
#[derive(Default)]
pub(crate) struct RunningAttempts([AtomicUsize; 4]);

impl RunningAttempts {
    pub fn run_within_limits(
        &self,
        is_submission_due: bool,
        age: Duration,
        run_attempt: impl FnOnce(AttemptLimits),
    ) {
        let counts = self.0.each_ref().map(|count| count.load(Relaxed));
        let ([short_count, _, long_count, large_count], total) = (counts, counts.iter().sum());
        let (class, max_seconds, max_large_seconds) = if short_count == 0 && is_submission_due {
            (0, SHORT_SECONDS, 0.0)
        } else if 2 * (long_count + large_count) > total {
            (1, SHORT_SECONDS + MEDIUM_AGE_SHARE * age.as_secs_f64(), 0.0)
        } else if ATTEMPTS_PER_LARGE_ATTEMPT * large_count > total {
            (2, f64::INFINITY, 0.0)
        } else {
            (3, f64::INFINITY, LARGE_AGE_SHARE * age.as_secs_f64())
        };
        self.0[class].fetch_add(1, Relaxed);
        run_attempt(AttemptLimits { max_seconds, max_large_seconds });
        self.0[class].fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start_attempts(attempts: &RunningAttempts, count: usize, started: &mut Vec<AttemptLimits>) {
        if count > 0 {
            attempts.run_within_limits(true, Duration::from_secs(100), |limits| {
                started.push(limits);
                start_attempts(attempts, count - 1, started);
            });
        }
    }

    #[test]
    fn of_sixteen_attempts_one_is_short_and_two_are_large() {
        let started = &mut Vec::new();
        start_attempts(&RunningAttempts::default(), 16, started);
        let count_attempts =
            |filter: fn(&&AttemptLimits) -> bool| started.iter().filter(filter).count();
        assert_eq!(count_attempts(|limits| limits.max_seconds == SHORT_SECONDS), 1);
        assert_eq!(count_attempts(|limits| limits.max_seconds.is_infinite()), 8);
        assert_eq!(count_attempts(|limits| limits.get_max_seconds(1_000_000) > 0.0), 2);
    }
}
