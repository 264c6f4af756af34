//! What the sources of different processes send to each other.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shunter_lns::WorkingPoint;
use shunter_model::Problem;
use shunter_task::{Job, Recipient, TaskKind};

use crate::{
    exchange::{PointUpdate, StreamMessage},
    lineage::SharedMove,
    population::ChallengerTerms,
    strategy::{AttemptTotals, StrategyIndex, StrategyStatistics},
};

#[derive(Serialize, Deserialize)]
pub(crate) enum ImproveMessage {
    /// For the combiner: improvements of a recent incumbent.
    Moves(Vec<SharedMove>),
    /// For the combiner: the attempts since the last such message.
    Usage(Vec<(StrategyIndex, AttemptTotals)>),
    /// From the combiner: the attempts of all processes.
    Statistics(StrategyStatistics),
    Population(PopulationMessage),
    /// From the combiner: its point.
    Stream(StreamMessage),
    /// For the combiner: the sender lacks a part of that stream.
    PointRequest {
        process_index: usize,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum PopulationMessage {
    /// An improved solution.
    Solution { objective: f64, point: PackedPoint },
    /// For the head of a group: a new solution.
    Candidate { objective: f64, point: PackedPoint },
    /// From the head. `interval` is the time to the next such message, or zero at the end.
    Challenger {
        terms: ChallengerTerms,
        evaluation_count: u32,
        point: PackedPoint,
        interval: Duration,
    },
    /// For the head: the moves and attempts on the challenger `id`.
    Report { id: u64, moves: Vec<SharedMove>, usages: Vec<(StrategyIndex, AttemptTotals)> },
    /// From the head: the changes of the challenger `id` since its previous message.
    ChallengerUpdate { id: u64, update: PointUpdate },
}

impl ImproveMessage {
    pub fn send_to(&self, job: &Job, recipient: Recipient) {
        self.send_to_all(job, [recipient]);
    }

    pub fn send_to_all(&self, job: &Job, recipients: impl IntoIterator<Item = Recipient>) {
        let payload =
            Bytes::from(postcard::to_stdvec(self).expect("postcard supports ImproveMessage"));
        for recipient in recipients {
            job.send_message(TaskKind::Improve, recipient, payload.clone());
        }
    }
}

/// Skips malformed messages.
pub(crate) fn take_messages(job: &Job) -> impl Iterator<Item = ImproveMessage> {
    let messages = job.take_messages(TaskKind::Improve).into_iter();
    messages.filter_map(|message| postcard::from_bytes(&message.payload).ok())
}

/// The values of a point, in one or two bits each if they are small integers.
#[derive(Serialize, Deserialize)]
pub(crate) struct PackedPoint {
    /// One byte for each column, compressed. `u8::MAX` stands for the next of `other_values`.
    codes: Vec<u8>,
    other_values: Vec<f64>,
}

impl PackedPoint {
    pub fn new(values: &[f64]) -> Self {
        let get_code =
            |&value: &f64| if f64::from(value as u8) == value { value as u8 } else { u8::MAX };
        let codes: Vec<_> = values.iter().map(get_code).collect();
        Self {
            codes: zstd::bulk::compress(&codes, 1).expect("compression in memory succeeds"),
            other_values: values
                .iter()
                .copied()
                .filter(|value| get_code(value) == u8::MAX)
                .collect(),
        }
    }

    pub fn get_byte_count(&self) -> usize {
        self.codes.len() + size_of_val(&self.other_values[..])
    }

    /// Returns `None` unless the values are a feasible point of `problem`.
    pub fn unpack_point(&self, problem: &Problem) -> Option<WorkingPoint> {
        let codes = zstd::bulk::decompress(&self.codes, problem.column_count())
            .ok()
            .filter(|codes| codes.len() == problem.column_count())?;
        let mut other_values = self.other_values.iter().copied().filter(|value| value.is_finite());
        let values = codes
            .into_iter()
            .map(|code| if code == u8::MAX { other_values.next() } else { Some(code.into()) });
        Some(WorkingPoint::new(problem, values.collect::<Option<_>>()?))
            .filter(WorkingPoint::is_feasible)
    }
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;

    #[test]
    fn packed_point_keeps_its_values_and_an_invalid_one_is_refused() {
        let mut builder = ProblemBuilder::default();
        (0..6).for_each(|_| _ = builder.add_column(1.0, -9.0, 999.0, false));
        builder.add_row(1.0, 1.0, [(0, 1.0), (1, 1.0)]);
        let problem = builder.build();
        let transfer_values = |values: &[f64]| {
            Some(PackedPoint::new(values).unpack_point(&problem)?.get_values().to_vec())
        };
        let values = vec![0.0, 1.0, 255.0, 256.0, -1.0, 0.1];
        assert_eq!(transfer_values(&values[..5]), None);
        assert_eq!(transfer_values(&[0.0; 6]), None);
        assert_eq!(transfer_values(&[0.0, 1.0, 0.0, 0.0, 0.0, f64::NAN]), None);
        assert_eq!(transfer_values(&values), Some(values));
    }
}
