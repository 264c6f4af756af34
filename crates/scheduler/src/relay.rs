//! Relays search hints, which nothing waits for.
//!
//! A worker receives the latest version along with another message, while a byte budget lasts.

use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use shunter_protocol::ToWorker;

use crate::{ConnectionId, outbox::Outbox};

const BYTES_PER_SECOND: f64 = 20e6;
const FIRST_HINT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_HINT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Relay {
    hints: Option<Bytes>,
    version: u32,
    delivered: FxHashMap<ConnectionId, u32>,
    /// The time at which the budget has paid for all bytes sent.
    paid_at: Duration,
    next_hint_request_at: Duration,
    hint_interval: Duration,
}

impl Relay {
    pub fn set_hints(&mut self, source: ConnectionId, hints: Bytes) {
        self.hints = Some(hints);
        self.version += 1;
        self.delivered.insert(source, self.version);
    }

    pub fn remove_worker(&mut self, connection: ConnectionId) {
        self.delivered.remove(&connection);
    }

    /// Asks `connection` for its hints if new ones are due. They change fastest at the start.
    pub fn request_hints(&mut self, connection: ConnectionId, now: Duration, outbox: &mut Outbox) {
        if now >= self.next_hint_request_at {
            self.hint_interval =
                self.hint_interval.mul_f64(1.1).clamp(FIRST_HINT_INTERVAL, MAX_HINT_INTERVAL);
            self.next_hint_request_at = now + self.hint_interval;
            outbox.send_message(connection, ToWorker::RequestHints);
        }
    }

    pub fn update_worker(&mut self, connection: ConnectionId, now: Duration, outbox: &mut Outbox) {
        if self.paid_at > now + Duration::from_millis(100) {
            return;
        }
        if let Some(hints) = &self.hints
            && self.delivered.insert(connection, self.version) != Some(self.version)
        {
            outbox.send_message(connection, ToWorker::Hints(hints.clone()));
            let cost = Duration::from_secs_f64(hints.len() as f64 / BYTES_PER_SECOND);
            self.paid_at = self.paid_at.max(now) + cost;
        }
    }
}
