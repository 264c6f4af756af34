//! The task messages of a full-size railway model, by their sizes and rates.

use std::sync::Arc;

use bytes::Bytes;
use rand::Rng;
use shunter_assignment::{Recipient, TaskKind};
use shunter_task::Job;

const MOVE_BYTES: usize = 2000;
const STATISTICS_BYTES: usize = 4000;
const STEPS_PER_BROADCAST: u64 = 5;
const REGION_BYTES: usize = 100_000;
const CUT_BYTES: usize = 20_000;
const REGIONS_PER_STEP: usize = 10;

/// What an emulated worker has received.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Arrival {
    Broadcast,
    /// The combiner's answer to a message of this worker.
    Reply,
    Vector,
}

pub type ArrivalObserver = Arc<dyn Fn(Arrival) + Send + Sync>;

pub(crate) struct Traffic<'a> {
    pub job: &'a Job,
    /// Multiplies the sizes.
    pub scale: f64,
    pub on_arrival: &'a ArrivalObserver,
}

impl Traffic<'_> {
    /// One step stands for 200 ms. The moves use the kind `Decompose`, since `Improve` carries real points.
    pub fn exchange_messages(&self, step_index: u64, random: &mut impl Rng) {
        use TaskKind::{Construct, Decompose, Relax, Separate};
        let (job, assignment) = (self.job, self.job.get_assignment());
        let is_broadcast_due = step_index.is_multiple_of(STEPS_PER_BROADCAST);
        self.send_bytes(Decompose, Recipient::Combiner, MOVE_BYTES);
        for moves in job.take_messages(Decompose).iter().filter(|_| is_broadcast_due) {
            job.send_message(Construct, Recipient::Process(moves.sender_index), Bytes::new());
        }
        if assignment.is_combiner[Decompose] && is_broadcast_due {
            self.send_bytes(Construct, Recipient::Others, STATISTICS_BYTES);
            (self.on_arrival)(Arrival::Broadcast);
        }
        for message in job.take_messages(Construct) {
            (self.on_arrival)(if message.payload.is_empty() {
                Arrival::Reply
            } else {
                Arrival::Broadcast
            });
        }
        for _ in (0..REGIONS_PER_STEP)
            .filter(|_| assignment.is_combiner[Relax] && !job.is_congested(Separate))
        {
            let recipient = Recipient::Process(random.random_range(0..assignment.process_count));
            self.send_bytes(Separate, recipient, REGION_BYTES);
        }
        for _ in job.take_messages(Separate) {
            self.send_bytes(Relax, Recipient::Combiner, CUT_BYTES);
        }
        job.take_messages(Relax);
    }

    fn send_bytes(&self, kind: TaskKind, recipient: Recipient, byte_count: usize) {
        let payload = vec![0; (self.scale * byte_count as f64).ceil() as usize];
        self.job.send_message(kind, recipient, payload.into());
    }
}
