//! Relays the task messages for which workers have no link, in one batch for each recipient.
//!
//! A worker sends its next batch only after the acknowledgement of the previous one. That bounds the
//! queue, and slows the senders to the byte rate.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use shunter_assignment::get_batch_interval;
use shunter_protocol::{SharingUpdate, TaskMessage, ToWorker};

use super::topology::Groups;
use crate::{ConnectionId, outbox::Outbox, rate_limiter::RateLimiter};

const BYTES_PER_SECOND: u32 = 40_000_000;

#[derive(Default)]
pub(super) struct MessageRelay {
    /// The senders take turns, so that a large batch delays no other.
    received_batches: VecDeque<(ConnectionId, VecDeque<TaskMessage>)>,
    unsent_batches: BTreeMap<ConnectionId, Vec<TaskMessage>>,
    limiter: RateLimiter<BYTES_PER_SECOND>,
    next_flush_at: Duration,
}

impl MessageRelay {
    pub fn queue_batch(&mut self, sender: ConnectionId, messages: Vec<TaskMessage>) {
        self.received_batches.push_back((sender, messages.into()));
    }

    pub fn remove_worker(&mut self, connection: ConnectionId) {
        self.received_batches.retain(|(sender, _)| *sender != connection);
    }

    /// Returns the bytes relayed.
    pub fn relay_messages(&mut self, groups: &Groups, now: Duration, outbox: &mut Outbox) -> u64 {
        let mut relayed_bytes = 0;
        while now >= self.limiter.get_next_send_time()
            && let Some((sender, mut messages)) = self.received_batches.pop_front()
        {
            if let Some(message) = messages.pop_front() {
                let byte_count = self.copy_message(groups, sender, message);
                self.limiter.record_bytes(byte_count, now);
                relayed_bytes += byte_count as u64;
            }
            match messages.is_empty() {
                true => outbox.send_message(sender, ToWorker::Sharing(SharingUpdate::BatchRelayed)),
                false => self.received_batches.push_back((sender, messages)),
            }
        }
        if !self.unsent_batches.is_empty() && now >= self.next_flush_at {
            self.next_flush_at = now + get_batch_interval(self.unsent_batches.len());
            for (connection, batch) in std::mem::take(&mut self.unsent_batches) {
                outbox.send_message(connection, ToWorker::Sharing(SharingUpdate::Messages(batch)));
            }
        }
        relayed_bytes
    }

    /// Returns the bytes of all copies.
    fn copy_message(
        &mut self,
        groups: &Groups,
        sender: ConnectionId,
        mut message: TaskMessage,
    ) -> usize {
        let Some(index) = groups.get_process_index(sender) else { return 0 };
        message.sender_index.get_or_insert(index);
        let recipients = groups.list_recipients(&message);
        for &recipient in &recipients {
            self.unsent_batches.entry(recipient).or_default().push(message.clone());
        }
        recipients.len() * message.count_bytes()
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        let relay_at = self.received_batches.front().map(|_| self.limiter.get_next_send_time());
        let flush_at = (!self.unsent_batches.is_empty()).then_some(self.next_flush_at);
        relay_at.into_iter().chain(flush_at).min()
    }
}

#[cfg(test)]
mod tests {
    use shunter_assignment::{ByKind, TaskKind};

    use super::*;
    use crate::{Output, sharing::topology::tests::create_groups};

    #[test]
    fn large_batch_is_acknowledged_late_and_loses_nothing() {
        let (groups, _) = create_groups(3, ByKind::default(), |_| false);
        let (mut relay, mut outbox) = (MessageRelay::default(), Outbox::default());
        let create_message =
            |length| TaskMessage::new(TaskKind::Relax, 0..3, vec![0; length].into());
        relay.queue_batch(ConnectionId(0), vec![create_message(1_000_000); 40]);
        relay.queue_batch(ConnectionId(1), vec![create_message(1)]);
        let (mut copy_count, mut acknowledgements) = (0, Vec::new());
        while let Some(now) = relay.poll_timeout() {
            relay.relay_messages(&groups, now, &mut outbox);
            while let Some(Output::Send(connection, ToWorker::Sharing(update))) =
                outbox.pop_output()
            {
                match update {
                    SharingUpdate::Messages(messages) => copy_count += messages.len(),
                    _ => acknowledgements.push((connection.0, now.as_secs_f64().round())),
                }
            }
        }
        assert_eq!(copy_count, 2 * 41);
        assert_eq!(acknowledgements, [(1, 0.0), (0, 2.0)]);
    }
}
