//! What a worker sends on its control connection.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shunter_ledger::{BlobHash, Conflict, RefinementBatch, StartOutcome};
use shunter_tree::LeafId;

use crate::{RunId, SharingReport};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToCoordinator {
    /// Sent when no checkpoint was. The leader echoes it.
    Heartbeat,
    /// The first one of a run tells that the worker is ready for leaves.
    Load(RunId, Load),
    Checkpoint(RunId, CheckpointReport, Load),
    /// Repeated until a solution at least as good is committed. A large vector is sent only after
    /// [`crate::ToWorker::RequestSolution`].
    OfferSolution {
        run_id: RunId,
        objective: f64,
        values: Option<Bytes>,
        /// What found it, for the log.
        #[serde(default)]
        method: String,
        /// The start whose repair found it.
        #[serde(default)]
        start: Option<BlobHash>,
    },
    /// Opaque to the coordinator, which relays them to the other workers.
    Hints(RunId, Bytes),
    Sharing(RunId, SharingReport),
    StartProcessed {
        run_id: RunId,
        blob: BlobHash,
        outcome: StartOutcome,
        /// The objective and the values of the repair, for a job with [`crate::JobDescription::has_plan_order`].
        /// The leader commits them before the outcome, because they may win a tie at a later level.
        #[serde(default)]
        solution: Option<(f64, Bytes)>,
    },
    UnboundedRay(RunId),
    PresolveFailed {
        run_id: RunId,
        message: String,
    },
    PresolveInfeasible {
        run_id: RunId,
        conflict: Conflict,
    },
    /// The reformulation of this model is committed, or there is none.
    ReformulationEnded(BlobHash),
    /// The worker has lost its search state, as in a crash. The leader closes the connection.
    SearchFailed {
        run_id: RunId,
        message: String,
    },
    /// Asks for a [`crate::BlobSource`]. Repeating it reports that the previous source failed.
    LocateBlob(BlobHash),
    BlobStored(BlobHash),
    /// The worker is leaving on purpose, so its leaves are not suspected of crashing it.
    Goodbye,
    /// Withdraws [`Self::LocateBlob`], so that another worker of the same cache fetches the blob.
    FetchDropped(BlobHash),
    /// The leading bytes of the values of the next [`Self::OfferSolution`] or [`Self::StartProcessed`], which exceed one frame.
    SolutionPart(Bytes),
    /// Answers [`crate::ToWorker::LeaveJob`] once every checkpoint is acknowledged. After a timeout the
    /// answer is [`Self::Goodbye`], so that no late acknowledgement reaches the worker's next search.
    JobLeft,
    /// A line of the job's log, and the objective or bound that follows it.
    Log(RunId, String, Option<f64>),
    /// What the methods have cost and gained since the previous such message.
    Methods(RunId, shunter_settings::MethodStatistics),
}

impl ToCoordinator {
    /// Returns the protocol version that this message needs, unless every peer has it.
    pub fn get_min_protocol_version(&self) -> Option<u32> {
        matches!(self, Self::Methods(..)).then_some(6)
    }
}

/// A checkpoint, and the changes in what the worker holds that come with it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CheckpointReport {
    /// The worker holds the open leaves of these refinements, except those listed below.
    pub batch: RefinementBatch,
    pub released_leaves: Vec<LeafId>,
    pub unsolvable_leaves: Vec<LeafId>,
    /// Every leaf that the worker holds, for reconciliation.
    pub inventory: Option<Vec<LeafId>>,
}

/// The supply and demand of a worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// The assignments of this connection and run that the other fields account for.
    pub assignment_count: u32,
    /// The latest release request that the worker has answered or dropped.
    pub finished_release_serial: u32,
    /// Until then, the worker can search no leaf but the root.
    pub is_root_solved: bool,
    /// Running and queued nodes.
    pub open_node_count: u32,
    /// The threads of the search, with those that it has borrowed.
    #[serde(default)]
    pub thread_count: u32,
    /// Threads for which the worker has no node.
    pub idle_thread_count: u32,
    /// Leaves that the worker asks for in order to queue them.
    pub prefetch_count: u32,
    /// The lowest bound of an open node.
    pub lowest_bound: f64,
    /// The lowest depth of a queued node, or else of the latest assignment.
    pub lowest_depth: u32,
    /// The bound of the nodes that the threads take next. Leaves with lower bounds would precede them.
    #[serde(default)]
    pub next_bound: Option<f64>,
    /// The worker has `backlog_count` queued nodes up to this bound, which is more than it can start soon.
    #[serde(default)]
    pub backlog_bound: Option<f64>,
    #[serde(default)]
    pub backlog_count: u32,
}
