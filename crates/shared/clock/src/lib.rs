//! The clock of the solver's decisions. It is the monotonic system clock, except on a thread that has
//! started its *work clock*. There, only counted work advances it, so the decisions are reproducible.
//!
//! Invariants:
//! - On one thread the clock never runs backward.
//! - Each reading counts as work, so a loop that polls a deadline ends.

use std::{
    cell::Cell,
    ops::{Add, AddAssign, Sub, SubAssign},
    time::Duration,
};

const READING_NANOSECONDS: usize = 200;

thread_local! {
    /// The reading at which the work clock started, while it runs.
    static WORK_ORIGIN: Cell<Option<Instant>> = const { Cell::new(None) };
    static WORK_NANOSECONDS: Cell<u64> = const { Cell::new(0) };
    /// By how much the work clock was ahead of the system clock when it stopped.
    static SYSTEM_OFFSET: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Advances the work clock of this thread by an estimate that follows from operation counts alone.
#[inline]
pub fn count_work(nanoseconds: usize) {
    WORK_NANOSECONDS.set(WORK_NANOSECONDS.get().wrapping_add(nanoseconds as u64));
}

/// Counts estimates that include work which a callee may have counted itself.
pub struct WorkMeter(u64);

impl WorkMeter {
    pub fn start() -> Self {
        Self(WORK_NANOSECONDS.get())
    }

    /// Raises the work since the previous call to at least `nanoseconds`.
    #[inline]
    pub fn count_total(&mut self, nanoseconds: usize) {
        self.0 = WORK_NANOSECONDS.get().max(self.0.wrapping_add(nanoseconds as u64));
        WORK_NANOSECONDS.set(self.0);
    }
}

/// Instants from before this call, or from other threads, are not reproducible relative to later ones.
pub fn start_work_clock() {
    WORK_ORIGIN.set(Some(Instant::now()));
    WORK_NANOSECONDS.set(0);
}

pub fn stop_work_clock() {
    if is_work_clock_running() {
        SYSTEM_OFFSET.set(Instant::now().0.saturating_duration_since(std::time::Instant::now()));
        WORK_ORIGIN.set(None);
    }
}

pub fn is_work_clock_running() -> bool {
    WORK_ORIGIN.get().is_some()
}

/// A reading of the clock, with the interface of [`std::time::Instant`]. Differences saturate at zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(std::time::Instant);

impl Instant {
    pub fn now() -> Self {
        count_work(READING_NANOSECONDS);
        match WORK_ORIGIN.get() {
            Some(origin) => origin + Duration::from_nanos(WORK_NANOSECONDS.get()),
            None => Self(std::time::Instant::now() + SYSTEM_OFFSET.get()),
        }
    }

    pub fn elapsed(&self) -> Duration {
        Self::now() - *self
    }

    pub fn checked_add(&self, duration: Duration) -> Option<Self> {
        self.0.checked_add(duration).map(Self)
    }

    pub fn saturating_duration_since(&self, earlier: Self) -> Duration {
        *self - earlier
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration)
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, duration: Duration) {
        self.0 += duration;
    }
}

impl Sub<Duration> for Instant {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0 - duration)
    }
}

impl SubAssign<Duration> for Instant {
    fn sub_assign(&mut self, duration: Duration) {
        self.0 -= duration;
    }
}

impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_duration_since(earlier.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_clock_ignores_the_system_time_and_stays_monotonic() {
        start_work_clock();
        let started_at = Instant::now();
        std::thread::sleep(Duration::from_millis(2));
        count_work(1 << 40);
        assert_eq!(started_at.elapsed().as_nanos(), (1 << 40) + READING_NANOSECONDS as u128);
        let stopped_at = Instant::now();
        stop_work_clock();
        std::thread::sleep(Duration::from_millis(2));
        assert!(stopped_at.elapsed() >= Duration::from_millis(2));
    }
}
