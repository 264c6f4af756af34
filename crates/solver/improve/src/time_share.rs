//! Divides the time of the threads of a process between one activity and all others.

use std::{
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::Duration,
};

/// By how many microseconds the activity is ahead of its share. Unlike a share of the threads, this also
/// works with one thread.
#[derive(Default)]
pub(crate) struct TimeShare(AtomicI64);

/// Neither side makes up for more than this many microseconds, so a changed share applies soon.
const MAX_SURPLUS: i64 = 4_000_000;

impl TimeShare {
    pub fn is_due(&self) -> bool {
        self.0.load(Relaxed) <= 0
    }

    /// Records a task of the activity, or another one.
    pub fn record_task(&self, duration: Duration, is_own: bool, share: f64) {
        let change = ((f64::from(is_own) - share) * duration.as_micros() as f64) as i64;
        _ = self.0.fetch_update(Relaxed, Relaxed, |surplus| {
            Some((surplus + change).clamp(-MAX_SURPLUS, MAX_SURPLUS))
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_thread_gives_long_tasks_their_share() {
        let (share, mut milliseconds) = (TimeShare::default(), [0, 0]);
        for _ in 0..10_000 {
            let is_own = share.is_due();
            let duration = if is_own { 100 } else { 5 };
            milliseconds[usize::from(is_own)] += duration;
            share.record_task(Duration::from_millis(duration), is_own, 0.2);
        }
        assert!(
            (milliseconds[0] as f64 / milliseconds[1] as f64 - 4.0).abs() < 0.1,
            "{milliseconds:?}"
        );
    }
}
