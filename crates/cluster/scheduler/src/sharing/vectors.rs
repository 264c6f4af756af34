//! Sends the incumbent's vector to the workers that ask for it, as differences where possible.
//! Those are the heads of the groups, and the workers without a link to a head.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use shunter_ledger::JobRecord;
use shunter_protocol::{SharingUpdate, ToWorker, VectorEncoding, VectorHistory, VectorUpdate};

use super::{EncodedVector, EncodingRequest};
use crate::{ConnectionId, outbox::Outbox, rate_limiter::RateLimiter};

/// Leaves half of a gigabit link to the log and the checkpoints.
const BYTES_PER_SECOND: u32 = 60_000_000;
/// What a message costs the leader besides its payload, in bytes of the budget.
const MESSAGE_COST_BYTES: usize = 6000;
/// A larger update does not fit into a frame, and is not sent. The vector only guides heuristics.
const MAX_UPDATE_BYTES: usize = 60 << 20;

#[derive(Default)]
pub(super) struct VectorFeed {
    latest: Option<EncodedVector>,
    history: VectorHistory,
    is_encoding: bool,
    /// The objective that each requester holds.
    requests: BTreeMap<ConnectionId, Option<f64>>,
    /// The requesters in order of arrival. May hold stale entries.
    queue: VecDeque<ConnectionId>,
    /// The requesters that already hold `latest`, or for which it is too large.
    parked: Vec<ConnectionId>,
    limiter: RateLimiter<BYTES_PER_SECOND>,
}

impl VectorFeed {
    pub fn add_request(&mut self, connection: ConnectionId, held_objective: Option<f64>) {
        if self.requests.insert(connection, held_objective).is_none() {
            self.queue.push_back(connection);
        }
    }

    pub fn remove_worker(&mut self, connection: ConnectionId) {
        self.requests.remove(&connection);
    }

    pub fn start_encoding(&mut self, record: &JobRecord) -> Option<EncodingRequest> {
        let incumbent = record.incumbent.as_ref()?;
        let latest = self.latest.as_ref();
        let is_current = latest.is_some_and(|latest| latest.objective == incumbent.objective);
        if is_current || self.requests.is_empty() || std::mem::replace(&mut self.is_encoding, true)
        {
            return None;
        }
        let previous = latest.map(|latest| latest.complete.clone());
        Some(EncodingRequest { incumbent: incumbent.clone(), previous })
    }

    pub fn set_vector(&mut self, vector: EncodedVector) {
        self.is_encoding = false;
        let encoding = match self.latest.as_ref().zip(vector.difference.clone()) {
            Some((base, difference)) => VectorEncoding::Differences {
                base_objective: base.objective,
                differences: vec![difference],
            },
            None => VectorEncoding::Complete(vector.complete.clone()),
        };
        self.history.record_encoding(encoding, vector.complete.len());
        self.latest = Some(vector);
        self.queue.extend(self.parked.drain(..));
    }

    /// Returns the bytes sent. It waits for an encoding in progress, which takes milliseconds.
    pub fn answer_requests(&mut self, now: Duration, outbox: &mut Outbox) -> u64 {
        let mut sent_bytes = 0;
        while self.poll_timeout().is_some_and(|timeout| now >= timeout)
            && let Some(latest) = &self.latest
            && let Some(connection) = self.queue.pop_front()
        {
            let Some(&held_objective) = self.requests.get(&connection) else { continue };
            if held_objective.is_some_and(|held| held <= latest.objective) {
                self.parked.push(connection);
                continue;
            }
            let encoding = (self.history.find_differences(held_objective))
                .unwrap_or_else(|| VectorEncoding::Complete(latest.complete.clone()));
            let byte_count = encoding.count_bytes();
            if byte_count > MAX_UPDATE_BYTES {
                self.parked.push(connection);
                continue;
            }
            self.requests.remove(&connection);
            let EncodedVector { objective, column_count, .. } = *latest;
            let update = SharingUpdate::Vector(VectorUpdate { objective, column_count, encoding });
            outbox.send_message(connection, ToWorker::Sharing(update));
            self.limiter.record_bytes(byte_count + MESSAGE_COST_BYTES, now);
            sent_bytes += byte_count as u64;
        }
        sent_bytes
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        (self.latest.is_some() && !self.is_encoding && !self.queue.is_empty())
            .then(|| self.limiter.get_next_send_time())
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::Output;

    /// Versions count down like objectives. The complete encoding is as long as three differences.
    fn publish_version(feed: &mut VectorFeed, version: u8) {
        feed.set_vector(EncodedVector {
            objective: version.into(),
            column_count: 1,
            complete: vec![version; 3].into(),
            difference: Some(vec![version].into()),
        });
    }

    fn take_answers(feed: &mut VectorFeed, now: Duration) -> Vec<VectorEncoding> {
        let mut outbox = Outbox::default();
        feed.answer_requests(now, &mut outbox);
        let get_encoding = |output| match output {
            Output::Send(_, ToWorker::Sharing(SharingUpdate::Vector(update))) => update.encoding,
            output => panic!("unexpected output {output:?}"),
        };
        std::iter::from_fn(|| outbox.pop_output()).map(get_encoding).collect()
    }

    #[test]
    fn worker_gets_the_differences_that_it_lacks_or_else_the_complete_vector() {
        let mut feed = VectorFeed::default();
        (5..=9).rev().for_each(|version| publish_version(&mut feed, version));
        for (index, held) in (0..).zip([Some(7.0), Some(9.0), Some(6.5), None, Some(5.0)]) {
            feed.add_request(ConnectionId(index), held);
        }
        let list_differences = |versions: &[u8]| VectorEncoding::Differences {
            base_objective: f64::from(versions[0] + 1),
            differences: versions.chunks(1).map(Bytes::copy_from_slice).collect(),
        };
        let mut expected = vec![VectorEncoding::Complete(vec![5; 3].into()); 4];
        expected[0] = list_differences(&[6, 5]);
        assert_eq!(take_answers(&mut feed, Duration::ZERO), expected);
        publish_version(&mut feed, 4);
        assert_eq!(take_answers(&mut feed, Duration::ZERO), [list_differences(&[4])]);
    }

    #[test]
    fn budget_spreads_the_answers_over_time() {
        let mut feed = VectorFeed::default();
        publish_version(&mut feed, 1);
        (0..2000).for_each(|index| feed.add_request(ConnectionId(index), None));
        let mut counts = Vec::new();
        while let Some(timeout) = feed.poll_timeout() {
            counts.push(take_answers(&mut feed, timeout).len());
        }
        assert!(counts[0] < 1000, "the first burst has {} answers", counts[0]);
        assert_eq!(counts.iter().sum::<usize>(), 2000);
    }
}
