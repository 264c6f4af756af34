//! Decides for how long a process improves a point that is costlier than the incumbent.
//!
//! A fresh dive cannot be compared with an incumbent that the whole cluster has improved for a
//! minute. It keeps the threads of its process while it is catching up fast enough.

use std::time::{Duration, Instant};

/// The time between two verdicts, for each matrix entry of the problem.
const INTERVAL_PER_NONZERO: Duration = Duration::from_nanos(2000);
const THREAD_RATIO_PER_STRETCH: usize = 4;
const MAX_STRETCH: usize = 5;
/// The point has to be on course to pass the incumbent within this many intervals.
const HORIZON_INTERVAL_COUNT: f64 = 6.0;
const MAX_REPAIR_INTERVAL_COUNT: u32 = 4;
/// The incumbent moves on while a solution travels, so a narrow lead has to be repeated for a while.
const LEAD_DURATION: Duration = Duration::from_millis(1500);

pub(super) struct Trial {
    interval: Duration,
    judged_at: Instant,
    /// By how much the point was costlier at `judged_at`. `None` until it is feasible.
    deficit: Option<f64>,
    first_lead_at: Option<Instant>,
}

impl Trial {
    /// The cluster has `thread_ratio` times the threads of this process. The higher that is, the further
    /// ahead is the incumbent, and the less does a long trial cost.
    pub fn new(nonzero_count: usize, thread_ratio: usize, now: Instant) -> Self {
        let stretch = (thread_ratio / THREAD_RATIO_PER_STRETCH).clamp(1, MAX_STRETCH);
        let interval = INTERVAL_PER_NONZERO * nonzero_count as u32 * stretch as u32;
        Self { interval, judged_at: now, deficit: None, first_lead_at: None }
    }

    /// Returns whether the trial goes on. `deficit` is `None` while the point violates a row.
    pub fn record_deficit(&mut self, deficit: Option<f64>, now: Instant) -> bool {
        let Some(deficit) = deficit else {
            return now < self.judged_at + MAX_REPAIR_INTERVAL_COUNT * self.interval;
        };
        if deficit < 0.0 || self.first_lead_at.is_some() {
            return now < *self.first_lead_at.get_or_insert(now) + LEAD_DURATION;
        }
        if self.deficit.is_some() && now < self.judged_at + self.interval {
            return true;
        }
        self.judged_at = now;
        let previous = self.deficit.replace(deficit);
        previous.is_none_or(|previous| HORIZON_INTERVAL_COUNT * (previous - deficit) > deficit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of `deficits`, one every 2 s, that the trial survives.
    fn count_survived(thread_ratio: usize, deficits: &[Option<f64>]) -> usize {
        let start = Instant::now();
        let mut trial = Trial::new(1_000_000, thread_ratio, start);
        let times = (1..).map(|index| start + Duration::from_secs(2 * index));
        deficits
            .iter()
            .zip(times)
            .take_while(|&(&deficit, now)| trial.record_deficit(deficit, now))
            .count()
    }

    #[test]
    fn trial_ends_when_the_point_is_too_slow_or_has_won_or_stays_infeasible() {
        assert_eq!(count_survived(1, &[100.0, 80.0, 65.0, 62.0, 0.0].map(Some)), 3);
        assert_eq!(count_survived(1, &[100.0, 50.0, -1.0, 5.0].map(Some)), 3);
        assert_eq!(count_survived(1, &[None; 9]), 3);
    }

    #[test]
    fn large_cluster_gives_a_slow_point_more_time() {
        let deficits = Vec::from_iter((0..20).map(|step| Some(f64::from(100 - 4 * step))));
        assert_eq!([1, 100].map(|ratio| count_survived(ratio, &deficits)), [1, 20]);
    }
}
