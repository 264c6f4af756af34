//! What the scheduler asks of its shell.

use std::collections::VecDeque;

use bytes::Bytes;
use shunter_ledger::{Action, RefinementBatch};
use shunter_protocol::{RunId, ToWorker};

use crate::{ConnectionId, EncodingRequest};

#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    Send(ConnectionId, ToWorker),
    Close(ConnectionId),
    /// Proposals have to commit in order. The shell discards the scheduler if one fails to.
    Propose(Option<RunId>, Action),
    /// A proposal whose outcomes the shell passes to `handle_outcomes`, unless the job has ended.
    Refine(RunId, Vec<RefinementBatch>),
    /// The shell verifies and commits the solution, then calls `handle_solution_result`.
    CommitSolution(RunId, f64, Bytes),
    /// The shell verifies and commits the objective and the values of `solution`, then proposes the outcome.
    CommitStart {
        run_id: RunId,
        blob: shunter_ledger::BlobHash,
        outcome: shunter_ledger::StartOutcome,
        solution: (f64, Bytes),
    },
    /// The shell verifies the solution, then calls `handle_verification` unless the job has ended.
    VerifyRefutation(RunId, crate::Suspicion, Bytes),
    /// The shell encodes the vector, then calls `handle_encoded_vector` unless the job has ended.
    EncodeVector(RunId, EncodingRequest),
}

#[derive(Default)]
pub(crate) struct Outbox {
    /// The run that proposals refer to.
    pub run_id: Option<RunId>,
    outputs: VecDeque<Output>,
    faults: Vec<(ConnectionId, String)>,
}

impl Outbox {
    pub fn send_message(&mut self, connection: ConnectionId, message: ToWorker) {
        self.push_output(Output::Send(connection, message));
    }

    pub fn propose_action(&mut self, action: Action) {
        self.push_output(Output::Propose(self.run_id, action));
    }

    /// Counts a wrong result or an error against a worker, but not against its leaves. The worker
    /// discards its search.
    pub fn report_fault(&mut self, connection: ConnectionId, reason: String) {
        self.faults.push((connection, reason));
    }

    pub fn take_faults(&mut self) -> Vec<(ConnectionId, String)> {
        std::mem::take(&mut self.faults)
    }

    pub fn push_output(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn pop_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }
}
