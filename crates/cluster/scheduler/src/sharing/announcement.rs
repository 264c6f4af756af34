//! Chooses the version of a root state that the workers fetch.
//!
//! A newer version aborts their downloads. Without a delay, a state that changes faster than it spreads
//! would never reach most of a large cluster.

use std::time::Duration;

use shunter_ledger::{BlobHash, RootPart};

/// A version stays announced for this multiple of the time in which it reached half of the workers.
const HOLD_FACTOR: u32 = 4;
/// Replicas keep a replaced blob for longer than this.
const MAX_HOLD_DURATION: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct Announcement {
    pub part: Option<RootPart>,
    announced_at: Duration,
    held_until: Duration,
    is_outdated: bool,
}

impl Announcement {
    /// Announces `latest` unless the current version is held, and returns whether the version changed.
    pub fn update_part(
        &mut self,
        latest: Option<RootPart>,
        is_spreading: impl Fn(BlobHash) -> bool,
        now: Duration,
    ) -> bool {
        if self.part.is_some_and(|part| is_spreading(part.blob)) {
            let duration = HOLD_FACTOR * (now - self.announced_at);
            self.held_until = self.announced_at + duration.min(MAX_HOLD_DURATION);
        }
        let is_due = latest != self.part && now >= self.held_until;
        if is_due {
            (self.part, self.announced_at) = (latest, now);
        }
        self.is_outdated = latest != self.part;
        is_due
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.is_outdated.then_some(self.held_until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A version is committed every 7 s. Returns the seconds at which one is announced.
    fn list_announcement_times(transfer_seconds: u64) -> Vec<u64> {
        let (mut announcement, mut times) = (Announcement::default(), Vec::<u64>::new());
        for second in 0..250 {
            let version = 1 + second / 7_u64;
            let blob = BlobHash::hash_bytes(&version.to_le_bytes());
            let latest = Some(RootPart { version, blob, bound: 0.0 });
            let is_spreading = |_| second <= times.last().unwrap() + transfer_seconds;
            if announcement.update_part(latest, is_spreading, Duration::from_secs(second)) {
                assert_eq!(announcement.part, latest);
                times.push(second);
            }
        }
        times
    }

    #[test]
    fn a_version_is_held_only_while_it_spreads_slowly() {
        assert_eq!(list_announcement_times(1)[..4], [0, 7, 14, 21]);
        assert_eq!(list_announcement_times(20), [0, 80, 160, 240]);
        assert_eq!(list_announcement_times(1000), [0, 120, 240]);
    }
}
