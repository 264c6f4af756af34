//! A linear program of a client's request as a blob, so that a worker can solve it for the leader.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use shunter_model::{Array, BlobReader, BlobWriter, DecodeError, Problem};

use crate::{CompletedStart, DualSolution, complete_start, compute_duals};

const BLOB_TAG: [u8; 8] = *b"SHLINP01";

/// The arguments of [`complete_start`] or [`compute_duals`], without the problem.
#[derive(Serialize, Deserialize)]
pub enum ProgramGoal {
    Completion { values: Vec<f64>, objective_limit: Option<f64> },
    Duals { time_limit: Duration },
}

#[derive(Serialize, Deserialize)]
pub enum ProgramResult {
    Completion(Option<CompletedStart>),
    Duals(Result<DualSolution, String>),
}

impl ProgramGoal {
    pub fn encode_program(&self, problem: &Problem) -> Vec<u8> {
        let mut writer = BlobWriter::new(BLOB_TAG);
        writer.write_problem(problem);
        writer.write_value(self);
        writer.into_bytes()
    }

    pub fn decode_program(bytes: Array<u8>) -> Result<(Problem, Self), DecodeError> {
        let mut reader = BlobReader::new(bytes, BLOB_TAG)?;
        Ok((reader.read_problem()?, reader.read_value()?))
    }

    /// Returns `None` if `should_stop` has interrupted it. That has to stay true.
    pub fn solve_program(
        self,
        problem: &Problem,
        should_stop: Arc<dyn Fn() -> bool + Send + Sync>,
    ) -> Option<ProgramResult> {
        let result = match self {
            Self::Completion { values, objective_limit } => ProgramResult::Completion(
                complete_start(problem, values, objective_limit, &*should_stop),
            ),
            Self::Duals { time_limit } => ProgramResult::Duals(
                compute_duals(problem, time_limit, should_stop.clone(), Arc::new(|| false))
                    .map_err(String::from),
            ),
        };
        (!should_stop()).then_some(result)
    }
}

impl ProgramResult {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("plain data")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}
