//! What the sources of different processes send to each other.

use serde::{Deserialize, Serialize};
use shunter_lns::{Move, WorkingPoint};
use shunter_model::Problem;
use shunter_task::{Job, Recipient, TaskKind};

use crate::strategy::{StrategyIndex, StrategyStatistics, Usage};

#[derive(Serialize, Deserialize)]
pub(crate) enum ImproveMessage {
    /// For the combiner: improvements of a recent incumbent.
    Moves(Vec<Move>),
    /// For the combiner: the attempts since the last such message.
    Usage(Vec<(StrategyIndex, Usage)>),
    /// From the combiner: the attempts of all processes.
    Statistics(StrategyStatistics),
    /// The nonzero values of a solution, for the population of the recipient.
    Solution(Vec<(u32, f64)>),
}

impl ImproveMessage {
    pub fn from_solution(values: &[f64]) -> Self {
        Self::Solution((0..).zip(values.iter().copied()).filter(|entry| entry.1 != 0.0).collect())
    }

    pub fn send_to(&self, job: &Job, recipient: Recipient) {
        let payload = postcard::to_stdvec(self).expect("postcard supports ImproveMessage");
        job.send_message(TaskKind::Improve, recipient, payload.into());
    }
}

/// Skips malformed messages.
pub(crate) fn take_messages(job: &Job) -> impl Iterator<Item = ImproveMessage> {
    let messages = job.take_messages(TaskKind::Improve).into_iter();
    messages.filter_map(|message| postcard::from_bytes(&message.payload).ok())
}

/// Returns the point of [`ImproveMessage::Solution`], if it is feasible.
pub(crate) fn decode_solution(problem: &Problem, entries: &[(u32, f64)]) -> Option<WorkingPoint> {
    let mut values = vec![0.0; problem.column_count()];
    for &(column, value) in entries {
        *values.get_mut(column as usize).filter(|_| value.is_finite())? = value;
    }
    Some(WorkingPoint::new(problem, values)).filter(WorkingPoint::is_feasible)
}
