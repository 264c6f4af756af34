//! The messages between the combiner and the processes that solve its sub-MIPs.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shunter_task::{Job, Recipient, TaskKind};
use shunter_tree::LeafId;

use crate::{
    master::MasterRequest,
    neighbourhood::{SearchRequest, SearchResult},
    proof::{ProofRequest, ProofResult},
    separation::{BlockRelaxation, SeparationRequest},
    shares::Shares,
};

/// A 128-bit hash of encoded data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ContentHash([u8; 16]);

impl ContentHash {
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(LeafId::derive_root(bytes).0)
    }
}

pub(crate) fn encode_value(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("postcard supports the types of this crate").into()
}

/// The hash of its encoding is the id of a task. It covers the block, the costs and the region.
#[derive(Serialize, Deserialize)]
pub(crate) struct Task {
    pub structure_hash: ContentHash,
    pub sequence_number: u64,
    pub time_limit_seconds: f64,
    pub request: Request,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Cuts(SeparationRequest),
    Proof(ProofRequest),
    Search(SearchRequest),
    Master(MasterRequest),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Response {
    Cuts(Option<BlockRelaxation>),
    Proof(ProofResult),
    Search(SearchResult),
    /// The encoded values of the best solution, and whether it is optimal.
    Master(Option<Bytes>, bool),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TaskResult {
    pub task_id: ContentHash,
    pub seconds: f64,
    pub is_preempted: bool,
    pub response: Response,
}

/// The state of one process.
#[derive(Serialize, Deserialize)]
pub(crate) struct Report {
    pub structure_hash: ContentHash,
    /// The queued and the running tasks.
    pub task_ids: Vec<ContentHash>,
    /// The tasks that the process expects to run at a time.
    pub thread_count: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    /// Asks a process to load the partition from the published state, and to report.
    Poll {
        /// `None` only sets the shares.
        structure_hash: Option<ContentHash>,
        shares: Shares,
    },
    /// Encoded [`Task`]s.
    Assign(Vec<Bytes>),
    Cancel(Vec<ContentHash>),
    /// A sample of the blocks that follows the distribution of the gap.
    GapBlocks(Vec<usize>),
    Report(Report, Option<Box<TaskResult>>),
}

pub(crate) fn send_message(job: &Job, recipient: Recipient, message: &Message) {
    job.send_message(TaskKind::Decompose, recipient, encode_value(message));
}
