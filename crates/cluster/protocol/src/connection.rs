//! The messages that open a connection.

use serde::{Deserialize, Serialize};
use shunter_assignment::{ByKind, TaskKind};
use shunter_ledger::{BlobHash, Conflict, ModelOrigin, WorkerId};
use shunter_tree::{LeafId, ObjectiveLattice};

use crate::{CheckpointReport, JobDescription, LinkScope, Pacing, PeerId, RunId};

/// The first message of a worker on any connection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Opens a control connection. The reply is an [`Admission`], which a follower delays while it
    /// knows no leader other than the one at `avoided_address`.
    Join {
        avoided_address: Option<String>,
        assumed_state: Option<Box<AssumedState>>,
        #[serde(default)]
        commit_mark: Option<String>,
    },
    /// The reply is the blob, or the end of the stream.
    FetchBlob(BlobHash),
    /// Followed by the presolved problem as a blob. The reply is `()`, once it is committed.
    SubmitPresolve { boot_id: u64, run_id: RunId, lattice: Option<ObjectiveLattice> },
    /// As `SubmitPresolve`, for a model that replaces the searched one.
    ReplaceModel {
        boot_id: u64,
        run_id: RunId,
        lattice: Option<ObjectiveLattice>,
        origin: ModelOrigin,
    },
    /// Followed by a root state as a blob. The reply tells whether it is now the current one.
    CommitRoot { boot_id: u64, run_id: RunId, kind: TaskKind, version: u64, bound: f64 },
    /// Followed by the certificate of a bound as a blob. The reply is `()`. The leader then serves the blob
    /// until this connection closes. Only a durable one can be named in the ledger.
    StoreCertificate { boot_id: u64, is_durable: bool },
    /// Answers [`crate::ToWorker::SolveProgram`]. The reply is the program as a blob, and the worker goes on with
    /// [`ProgramProgress`].
    TakeProgram { boot_id: u64, id: u64 },
    /// Opens a link to another worker, which closes the connection unless its topology has that link.
    OpenLink { scope: LinkScope, sender: PeerId, recipient: PeerId },
}

pub const PROGRAM_HEARTBEAT_INTERVAL: std::time::Duration = std::time::Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ProgramProgress {
    /// Repeated at [`PROGRAM_HEARTBEAT_INTERVAL`].
    Running,
    /// Followed by the result as a blob.
    Solved,
}

/// The commits that the state of a worker's job depends on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AssumedState {
    pub history_id: u64,
    /// With the best objective that the worker was told is committed.
    pub job: JobDescription,
    /// The worker's id, and the sequence number of its last acknowledged checkpoint.
    pub last_checkpoint: Option<(WorkerId, u64)>,
    /// The latest version of each root state, or 0.
    #[serde(with = "shunter_assignment::by_kind")]
    pub root_versions: ByKind<u64>,
}

/// Identifies the process that admits a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderIdentity {
    pub history_id: u64,
    /// A request that commits a blob carries it, and any other process refuses that request.
    pub boot_id: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Admission {
    /// If present, the worker is admitted, and continues with its [`Registration`].
    pub leader_identity: Option<LeaderIdentity>,
    /// How the ledger differs from the [`AssumedState`]. The worker then discards its job first.
    pub state_mismatch: Option<String>,
    pub leader_address: Option<String>,
    pub member_addresses: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerDescription {
    /// Random for each boot.
    pub process_id: u64,
    pub name: String,
    pub thread_count: u32,
    /// Equal for the workers that share one blob cache.
    pub cache_id: u64,
    /// Where other workers fetch blobs from this one, and open links to it.
    pub peer_address: Option<String>,
    /// Of the software.
    #[serde(default)]
    pub version: String,
}

/// What a worker is, and what it holds from an earlier connection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Registration {
    pub description: WorkerDescription,
    /// The pacing that the worker is following.
    pub pacing: Pacing,
    pub stored_blobs: Vec<BlobHash>,
    #[serde(default)]
    pub job: Option<JobShare>,
    pub presolving_run: Option<RunId>,
    pub resumption: Option<Resumption>,
    pub memory_shortage: Option<MemoryShortage>,
}

/// The run that a worker has, and its [`JobDescription::thread_limit`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobShare {
    pub run_id: RunId,
    pub thread_limit: Option<u32>,
}

/// The worker takes no part in this run, which does not fit into its `--memory-limit`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryShortage {
    pub run_id: RunId,
    pub resident_bytes: u64,
    pub limit_bytes: u64,
}

impl std::fmt::Display for MemoryShortage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            formatter,
            "the job needs about {} MiB or more in a worker whose --memory-limit is {} MiB",
            self.resident_bytes.div_ceil(1 << 20),
            self.limit_bytes >> 20
        )
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resumption {
    pub run_id: RunId,
    /// The unacknowledged checkpoints, in order.
    pub checkpoints: Vec<CheckpointReport>,
    /// The leaves that the worker holds after `checkpoints`.
    pub held_leaves: Vec<LeafId>,
    /// Why the root is infeasible. It has to commit before the checkpoint that ends the job.
    pub conflict: Option<Conflict>,
}
