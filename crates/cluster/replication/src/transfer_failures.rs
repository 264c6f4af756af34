//! The followers that accept connections, but to which entries or snapshots keep failing.
//!
//! Such a follower gets no heartbeats. So it counts for no quorum, and may elect another leader.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use shunter_transport::ReplicaId;
use tokio::time::Instant;

/// The time from the first to the last of consecutive failures. A lost connection gives only one.
const MIN_FAILURE_SPAN: Duration = Duration::from_secs(3);

struct Failures {
    term: u64,
    first_time: Instant,
    is_lasting: bool,
}

#[derive(Default)]
pub(crate) struct TransferFailures(Mutex<BTreeMap<ReplicaId, Failures>>);

impl TransferFailures {
    pub fn record_failure(&self, peer_id: ReplicaId, term: u64, error: &std::io::Error) {
        let mut peers = self.0.lock();
        peers.retain(|_, failures| failures.term >= term);
        let first = Failures { term, first_time: Instant::now(), is_lasting: false };
        let failures = peers.entry(peer_id).or_insert(first);
        if failures.term == term
            && !failures.is_lasting
            && failures.first_time.elapsed() >= MIN_FAILURE_SPAN
        {
            failures.is_lasting = true;
            tracing::warn!(peer_id, %error, "a replica accepts connections but receives no entries; check the link and its MTU");
        }
    }

    pub fn clear_failures(&self, peer_id: ReplicaId) {
        self.0.lock().remove(&peer_id);
    }

    pub fn is_failing(&self, peer_id: ReplicaId, term: u64) -> bool {
        self.0
            .lock()
            .get(&peer_id)
            .is_some_and(|failures| failures.term == term && failures.is_lasting)
    }
}
