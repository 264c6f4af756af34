//! What the leader sends on a control connection.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shunter_ledger::{BlobHash, JobId};
use shunter_settings::{Overrides, Scope};
use shunter_tree::{CutoffRule, Leaf, LeafId, Subtree};

use crate::{RunId, SharingUpdate};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToWorker {
    Heartbeat,
    SetPacing(Pacing),
    /// The job of the worker. It is repeated when presolve commits.
    SetJob(Option<Box<JobDescription>>),
    /// With `is_minimal`, the worker skips every optional reduction.
    Presolve {
        is_minimal: bool,
    },
    /// The worker reformulates the model beside its other work, and answers with
    /// [`crate::ToCoordinator::ReformulationEnded`]. Sent from cluster version 6 on.
    Reformulate,
    /// With a `racing_variant`, the worker branches by that variant and commits only the bound of the
    /// leaf, until it closes the leaf or receives [`Self::WinRace`].
    Assign {
        leaves: LeafSet,
        racing_variant: Option<u32>,
    },
    /// An assignment of a leaf that crashes workers: branch without solving, and release both sides.
    /// A leaf without an unfixed integer column is searched as usual.
    Split(LeafSet),
    WinRace,
    /// Forget these leaves and their descendants, and report an inventory.
    Revoke(Vec<LeafId>),
    /// Stands until the worker has released at least one leaf, or has run out of work.
    Release {
        serial: u32,
        /// The worker releases half of its surplus, up to this limit.
        leaf_count: u32,
        heaviness: Heaviness,
    },
    /// The job is about to reach a limit.
    RequestCheckpoint,
    /// The checkpoints up to this sequence number are committed.
    Acknowledge {
        sequence: u64,
    },
    /// The objective of the committed incumbent.
    SetObjective(f64),
    Sharing(SharingUpdate),
    RequestSolution,
    /// The verdict on the worker's offer. If the solution is infeasible, the worker's cutoff has no
    /// justification, and it has to discard its search.
    SolutionProcessed {
        objective: f64,
        is_feasible: bool,
    },
    RepairStart(BlobHash),
    RequestHints,
    Hints(Bytes),
    BlobSource(BlobHash, BlobSource),
    /// The addresses of all replicas, after a change of the membership.
    SetMembers(Vec<String>),
    /// The worker shows its latest one to the next leader.
    SetCommitMark(String),
    /// The worker commits its frontier, drops its job and answers with [`crate::ToCoordinator::JobLeft`].
    LeaveJob,
    /// Asks a worker outside a job to confirm a bound of it, since no further worker of that job can.
    EvaluateAsGuest(Box<GuestEvaluation>),
    /// Ends that evaluation of a certificate. The worker's own job can have an equal one.
    ReleaseGuest(JobId, BlobHash),
    /// Offers a linear program of a request, apart from any job. Sent from protocol version 6 on.
    SolveProgram(u64),
}

/// The worker fetches all three blobs from the leader.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GuestEvaluation {
    pub run_id: RunId,
    pub model_blob: BlobHash,
    pub presolved_blob: BlobHash,
    pub certificate_blob: BlobHash,
}

/// Open leaves of the ledger, with their common paths stored once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeafSet {
    pub root_id: LeafId,
    /// Its closed nodes stand for the regions that are not in the set.
    pub subtree: Subtree,
}

impl LeafSet {
    pub fn list_leaves(&self) -> Vec<Leaf> {
        self.subtree.list_leaves(self.root_id)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobDescription {
    pub run_id: RunId,
    /// Differs between jobs that have one id because of a restore.
    pub job_hash: BlobHash,
    pub model_blob: BlobHash,
    pub presolved_blob: Option<BlobHash>,
    pub cutoff_rule: CutoffRule,
    /// The objective of the committed incumbent.
    pub objective: Option<f64>,
    /// The committed bound. The leader refuses a solution that needs the tolerance to lie below it.
    pub bound: f64,
    /// The job's seed, offset for each worker.
    pub seed: u64,
    pub single_thread_run: Option<SingleThreadRun>,
    /// The threads of this worker that the job may use, if not all.
    #[serde(default)]
    pub thread_limit: Option<u32>,
    pub is_audited: bool,
    /// See [`shunter_ledger::JobRecord::has_plan_order`].
    #[serde(default)]
    pub has_plan_order: bool,
    #[serde(default)]
    pub is_reformulated: bool,
    /// The result of [`shunter_settings::Overrides::encode_text`].
    #[serde(default)]
    pub settings: String,
}

impl JobDescription {
    /// Returns a new scope with the settings of this job.
    pub fn create_scope(&self) -> Scope {
        Scope::new(Overrides::decode_text(&self.settings))
    }

    pub fn limit_thread_count(&self, thread_count: usize) -> usize {
        self.thread_limit.map_or(thread_count, |limit| thread_count.min(limit as usize))
    }
}

/// A run that begins at the root on the cluster's only thread, and so has to be reproducible.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SingleThreadRun {
    /// Whether [`ToWorker::RepairStart`] follows.
    pub has_pending_start: bool,
}

/// Intervals and limits that the leader derives from the cluster size and its own load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pacing {
    pub heartbeat_interval: Duration,
    pub checkpoint_interval: Duration,
    /// The shortest time between two load reports of a worker that still has work.
    pub load_interval: Duration,
    /// For an engine that searches whole time slices depth-first.
    pub open_node_limit_per_thread: u32,
    /// For an engine whose bound stalls once its frontier is full.
    pub best_first_limit_per_thread: u32,
}

impl Pacing {
    /// Returns the silence after which either side closes a control connection.
    pub fn get_connection_timeout(&self) -> Duration {
        Duration::from_secs(3) + 3 * self.heartbeat_interval
    }

    /// Returns the time over which busy workers spread their handshakes after a failover. It is zero
    /// for a small cluster.
    pub fn get_reconnection_spread(&self) -> Duration {
        2 * self.heartbeat_interval.saturating_sub(Self::default().heartbeat_interval)
    }
}

impl Default for Pacing {
    /// The pacing of a small cluster.
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(400),
            checkpoint_interval: Duration::from_secs(1),
            load_interval: Duration::from_millis(5),
            open_node_limit_per_thread: 4096,
            best_first_limit_per_thread: 500_000,
        }
    }
}

/// Which open nodes count as heavy, and so are released first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Heaviness {
    /// The lowest bound, and the lowest depth among equal bounds.
    Bound,
    /// The lowest depth, as an estimate of the subtree's size.
    Depth,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BlobSource {
    /// A small blob, which is not worth a connection.
    Inline(Bytes),
    /// Another worker has stored it in the shared cache.
    Cache,
    Leader,
    Peer(String),
}
