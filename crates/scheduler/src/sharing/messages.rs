//! Relays the messages of task sources, in one batch for each recipient and within a byte budget.

use std::{collections::BTreeMap, time::Duration};

use shunter_policy::{ByKind, get_batch_interval};
use shunter_protocol::{SharingUpdate, TaskMessage, ToWorker};

use crate::{ConnectionId, outbox::Outbox};

/// For each kind, so that none can displace another.
const BYTES_PER_SECOND: f64 = 20e6;
/// What a copy of a message costs besides its payload, in bytes of the budget.
const COPY_COST_BYTES: usize = 64;
const BURST_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct MessageRelay {
    batches: BTreeMap<ConnectionId, Vec<TaskMessage<usize>>>,
    /// The time at which each budget has paid for all bytes queued.
    paid_at: ByKind<Duration>,
    next_flush_at: Duration,
}

impl MessageRelay {
    /// Returns the bytes queued, or `None` if the message is dropped.
    pub fn queue_message(
        &mut self,
        message: TaskMessage<usize>,
        recipients: &[ConnectionId],
        now: Duration,
    ) -> Option<usize> {
        let paid_at = &mut self.paid_at[message.kind];
        if *paid_at > now + BURST_DURATION {
            return None;
        }
        let byte_count = (message.payload.len() + COPY_COST_BYTES) * recipients.len();
        *paid_at =
            now.max(*paid_at) + Duration::from_secs_f64(byte_count as f64 / BYTES_PER_SECOND);
        for &recipient in recipients {
            self.batches.entry(recipient).or_default().push(message.clone());
        }
        Some(byte_count)
    }

    pub fn flush_batches(&mut self, worker_count: usize, now: Duration, outbox: &mut Outbox) {
        if self.poll_timeout().is_some_and(|timeout| now >= timeout) {
            self.next_flush_at = now + get_batch_interval(worker_count);
            for (connection, batch) in std::mem::take(&mut self.batches) {
                outbox.send_message(connection, ToWorker::Sharing(SharingUpdate::Messages(batch)));
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        (!self.batches.is_empty()).then_some(self.next_flush_at)
    }
}

#[cfg(test)]
mod tests {
    use shunter_policy::TaskKind;

    use super::*;

    #[test]
    fn a_kind_over_its_budget_loses_only_its_own_messages() {
        let (mut relay, recipients) = (MessageRelay::default(), [0, 1].map(ConnectionId));
        let mut count_queued = |kind, seconds| {
            let message = TaskMessage { kind, peer: 0, payload: vec![0; 1_000_000].into() };
            let now = Duration::from_secs(seconds);
            (0..30).filter_map(|_| relay.queue_message(message.clone(), &recipients, now)).count()
        };
        assert_eq!(count_queued(TaskKind::Relax, 0), 10);
        assert_eq!(count_queued(TaskKind::Improve, 0), 10);
        assert_eq!(count_queued(TaskKind::Relax, 0), 0);
        assert_eq!(count_queued(TaskKind::Relax, 5), 10);
        let mut outbox = Outbox::default();
        relay.flush_batches(2, Duration::from_secs(5), &mut outbox);
        assert_eq!(std::iter::from_fn(|| outbox.pop_output()).count(), recipients.len());
    }
}
