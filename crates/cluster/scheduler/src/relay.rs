//! Relays search hints, which nothing waits for.
//!
//! A worker receives the latest version along with another message, while a byte budget lasts.

use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use shunter_protocol::ToWorker;

use crate::{ConnectionId, outbox::Outbox, rate_limiter::RateLimiter};

const BYTES_PER_SECOND: u32 = 20_000_000;
const FIRST_HINT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_HINT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Relay {
    hints: Option<Bytes>,
    version: u32,
    delivered: FxHashMap<ConnectionId, u32>,
    limiter: RateLimiter<BYTES_PER_SECOND>,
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
        if now < self.limiter.get_next_send_time() {
            return;
        }
        if let Some(hints) = &self.hints
            && self.delivered.insert(connection, self.version) != Some(self.version)
        {
            outbox.send_message(connection, ToWorker::Hints(hints.clone()));
            self.limiter.record_bytes(hints.len(), now);
        }
    }
}
