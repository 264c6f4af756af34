//! How many tasks the decomposition may have. A pass gains nothing before its end, so the policy
//! cannot rate it, and it limits its own demand where it does not pay.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The share of the cluster's thread time while it does not promise the best bound.
const EXPLORATION_SHARE: f64 = 0.01;
/// The share while only a forecast does.
const FORECAST_SHARE: f64 = 0.08;
/// The share of the threads while it has the best bound but makes no progress.
const STAGNATION_SHARE: f64 = 0.15;
/// Progress is the closing of this fraction of the gap.
const PROGRESS_FRACTION: f64 = 0.05;
/// The time for a forecast to come true, and the least time for further progress, in passes.
const FORECAST_PASS_COUNT: f64 = 5.0;
const PROGRESS_PASS_COUNT: f64 = 2.0;

/// How the decomposition's bound compares with the job's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Rating {
    Weaker,
    ForecastStronger,
    /// A sample is stronger, or the first sample of a large problem is pending.
    SampleStronger,
    Strongest,
}

/// Times are in thread-seconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Budget {
    rating: Rating,
    /// What the share has earned, less the time of the tasks, since the bound was strongest.
    credit_seconds: f64,
    total_seconds: f64,
    /// The value of `total_seconds` when the bound was last the strongest.
    strongest_at_seconds: f64,
    /// The time and the gain since the latest progress.
    recent_seconds: f64,
    recent_gain: f64,
    is_stagnant: bool,
    /// The job has no solution, and a proof task has left a block without a point. That block's tree can
    /// refute the job whatever the rating is, so its tasks need no credit.
    #[serde(skip)]
    pub is_feasibility_open: bool,
}

impl Budget {
    /// Below [`Rating::SampleStronger`], the first task waits until the share has earned `debt_seconds`.
    pub fn new(rating: Rating, debt_seconds: f64) -> Self {
        Self {
            rating,
            credit_seconds: -debt_seconds,
            total_seconds: 0.0,
            strongest_at_seconds: 0.0,
            recent_seconds: 0.0,
            recent_gain: 0.0,
            is_stagnant: false,
            is_feasibility_open: false,
        }
    }

    /// Returns whether the thread time is limited by no share.
    pub fn is_promising(&self) -> bool {
        self.rating >= Rating::SampleStronger
    }

    fn get_share(&self) -> f64 {
        if self.rating == Rating::Weaker { EXPLORATION_SHARE } else { FORECAST_SHARE }
    }

    pub fn record_task(&mut self, seconds: f64) {
        self.credit_seconds =
            if self.is_feasibility_open { 0.0 } else { self.credit_seconds - seconds };
        self.total_seconds += seconds;
        self.recent_seconds += seconds;
    }

    /// `gain` is a rise of the bound or a fall of the objective, and `gap` is what remains.
    pub fn record_gain(&mut self, gain: f64, gap: f64) {
        self.recent_gain += gain;
        if self.recent_gain >= PROGRESS_FRACTION * gap {
            (self.recent_seconds, self.recent_gain) = (0.0, 0.0);
        }
    }

    pub fn record_elapsed_time(&mut self, duration: Duration, thread_count: usize) {
        self.credit_seconds += self.get_share() * duration.as_secs_f64() * thread_count as f64;
    }

    /// `pass_seconds` is the cost of bounding each block once.
    pub fn set_rating(&mut self, rating: Rating, pass_seconds: f64) {
        if rating == Rating::Strongest {
            (self.credit_seconds, self.strongest_at_seconds) = (0.0, self.total_seconds);
        }
        let is_overdue =
            self.total_seconds - self.strongest_at_seconds > FORECAST_PASS_COUNT * pass_seconds;
        self.rating =
            if is_overdue && rating == Rating::ForecastStronger { Rating::Weaker } else { rating };
        self.is_stagnant = rating == Rating::Strongest
            && self.recent_seconds
                > (PROGRESS_PASS_COUNT * pass_seconds).max(0.5 * self.total_seconds);
    }

    pub fn get_task_limit(&self, thread_count: usize) -> usize {
        let get_share = |share: f64| (share * thread_count as f64).ceil() as usize;
        match self.rating {
            Rating::Weaker | Rating::ForecastStronger if self.credit_seconds < 0.0 => 0,
            Rating::Weaker | Rating::ForecastStronger => get_share(self.get_share()),
            _ if self.is_stagnant => get_share(STAGNATION_SHARE),
            _ => usize::MAX,
        }
    }

    /// Returns the time until [`Self::get_task_limit`] is positive.
    pub fn get_delay(&self, thread_count: usize) -> Duration {
        let debt_seconds = if self.is_promising() { 0.0 } else { (-self.credit_seconds).max(0.0) };
        Duration::from_secs_f64(debt_seconds / (self.get_share() * thread_count as f64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn share_follows_the_rating_and_the_progress() {
        let mut budget = Budget::new(Rating::SampleStronger, 0.0);
        budget.record_task(40.0);
        budget.record_gain(1.0, 1.0);
        assert_eq!(budget.get_task_limit(100), usize::MAX);
        budget.set_rating(Rating::ForecastStronger, 10.0);
        assert_eq!((budget.get_task_limit(100), budget.get_delay(100).as_secs()), (0, 5));
        budget.record_task(60.0);
        budget.set_rating(Rating::ForecastStronger, 10.0);
        assert_eq!((budget.get_task_limit(100), budget.get_delay(100).as_secs()), (0, 100));
        budget.record_elapsed_time(Duration::from_secs(101), 100);
        assert_eq!(budget.get_task_limit(100), 1);
        budget.set_rating(Rating::Strongest, 10.0);
        assert_eq!(budget.get_task_limit(100), 15);
    }
}
