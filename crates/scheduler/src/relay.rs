//! Relays data that nothing waits for: search hints and the incumbent's vector.
//!
//! A worker receives the latest version along with another message, while a byte budget lasts.

use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use shunter_ledger::Incumbent;
use shunter_protocol::ToWorker;

use crate::{ConnectionId, outbox::Outbox};

const BYTES_PER_SECOND: f64 = 20e6;
const FIRST_HINT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_HINT_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default)]
struct Versions {
    hints: u32,
    incumbent: u32,
}

#[derive(Default)]
pub(crate) struct Relay {
    hints: Option<Bytes>,
    incumbent: Option<Incumbent>,
    latest: Versions,
    delivered: FxHashMap<ConnectionId, Versions>,
    /// The time at which the budget has paid for all bytes sent.
    paid_at: Duration,
    next_hint_request_at: Duration,
    hint_interval: Duration,
}

impl Relay {
    pub fn set_hints(&mut self, source: ConnectionId, hints: Bytes) {
        self.hints = Some(hints);
        self.latest.hints += 1;
        self.delivered.entry(source).or_default().hints = self.latest.hints;
    }

    pub fn set_incumbent(&mut self, incumbent: Option<&Incumbent>) {
        let get_objective = |incumbent: &Incumbent| incumbent.objective;
        if incumbent.map(get_objective) != self.incumbent.as_ref().map(get_objective) {
            self.incumbent = incumbent.cloned();
            self.latest.incumbent += 1;
        }
    }

    pub fn remove_worker(&mut self, connection: ConnectionId) {
        self.delivered.remove(&connection);
    }

    /// Asks `connection` for its hints if new ones are due. They change fastest at the start.
    pub fn request_hints(&mut self, connection: ConnectionId, now: Duration, outbox: &mut Outbox) {
        if now >= self.next_hint_request_at {
            self.hint_interval =
                (2 * self.hint_interval).clamp(FIRST_HINT_INTERVAL, MAX_HINT_INTERVAL);
            self.next_hint_request_at = now + self.hint_interval;
            outbox.send_message(connection, ToWorker::RequestHints);
        }
    }

    pub fn update_worker(&mut self, connection: ConnectionId, now: Duration, outbox: &mut Outbox) {
        if self.paid_at > now + Duration::from_millis(100) {
            return;
        }
        let delivered = self.delivered.insert(connection, self.latest).unwrap_or_default();
        let mut byte_count = 0;
        if let Some(incumbent) =
            self.incumbent.as_ref().filter(|_| delivered.incumbent != self.latest.incumbent)
        {
            byte_count += incumbent.difference.len();
            outbox.send_message(connection, ToWorker::SetIncumbent(incumbent.clone()));
        }
        if let Some(hints) = self.hints.as_ref().filter(|_| delivered.hints != self.latest.hints) {
            byte_count += hints.len();
            outbox.send_message(connection, ToWorker::Hints(hints.clone()));
        }
        self.paid_at =
            self.paid_at.max(now) + Duration::from_secs_f64(byte_count as f64 / BYTES_PER_SECOND);
    }
}
