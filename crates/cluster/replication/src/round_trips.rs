//! The recent round trip to each peer, from which the timeouts on slow links are derived.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use shunter_transport::ReplicaId;
use tokio::time::Instant;

/// A slower peer extends no timeout: a read needs two round trips, and fails after 3 s.
pub(crate) const MAX_ROUND_TRIP: Duration = Duration::from_millis(1400);
/// TCP, TLS and the greeting.
pub(crate) const CONNECT_ROUND_TRIP_COUNT: u32 = 3;
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct RoundTrips(Mutex<BTreeMap<ReplicaId, (Instant, Duration)>>);

impl RoundTrips {
    pub fn record_sample(&self, peer_id: ReplicaId, round_trip: Duration) {
        self.0.lock().insert(peer_id, (Instant::now(), round_trip));
    }

    /// Records the estimate of a handshake, which is too low if it needed fewer round trips, as
    /// through a proxy. So it does not lower a sample that heartbeats still renew.
    pub fn record_estimate(&self, peer_id: ReplicaId, round_trip: Duration) {
        let mut samples = self.0.lock();
        let is_superior = |&(time, sample): &(Instant, Duration)| {
            (round_trip..=MAX_ROUND_TRIP).contains(&sample) && time.elapsed() < 2 * sample
        };
        if !samples.get(&peer_id).is_some_and(is_superior) {
            samples.insert(peer_id, (Instant::now(), round_trip));
        }
    }

    /// Returns zero if `peer_id` has no recent sample within [`MAX_ROUND_TRIP`].
    pub fn get_round_trip(&self, peer_id: ReplicaId) -> Duration {
        self.0.lock().get(&peer_id).and_then(read_sample).unwrap_or_default()
    }

    pub fn get_maximum(&self) -> Duration {
        self.0.lock().values().filter_map(read_sample).max().unwrap_or_default()
    }
}

fn read_sample(&(time, round_trip): &(Instant, Duration)) -> Option<Duration> {
    (time.elapsed() < MAX_SAMPLE_AGE && round_trip <= MAX_ROUND_TRIP).then_some(round_trip)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn estimate_lowers_only_an_outdated_sample() {
        let (round_trips, sample) = (RoundTrips::default(), Duration::from_millis(1200));
        round_trips.record_sample(1, sample);
        tokio::time::sleep(sample).await;
        round_trips.record_estimate(1, sample / 3);
        assert_eq!(round_trips.get_round_trip(1), sample);
        tokio::time::sleep(sample).await;
        round_trips.record_estimate(1, sample / 3);
        assert_eq!(round_trips.get_round_trip(1), sample / 3);
        round_trips.record_estimate(1, sample);
        assert_eq!(round_trips.get_round_trip(1), sample);
    }
}
