//! What workers share besides the tree: the incumbent's vector, roles and the messages of tasks.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shunter_assignment::{Assignment, ByKind, Report, TaskKind};
use shunter_ledger::{BlobHash, RootPart, Rules};
use shunter_tree::Decision;

use crate::{PeerId, Topology};

/// The encoded size of a [`TaskMessage`] without its payload.
const ENVELOPE_BYTES: usize = 96;

/// From a worker. Each may be lost with its connection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SharingReport {
    /// Stands until the leader has a better vector than the one with this objective.
    RequestVector {
        held_objective: Option<f64>,
    },
    /// The first one makes the worker a member of the team that runs tasks outside the tree.
    Status(Box<MemberStatus>),
    /// For recipients without a route over links. The next batch waits for [`SharingUpdate::BatchRelayed`].
    Messages(Vec<TaskMessage>),
    /// The link to this neighbour is silent or slow, or cannot be opened.
    LinkFailed(PeerId),
    Traffic(PeerTraffic),
    /// Until its next status, another worker of the same machine searches with the threads of this one.
    ThreadsLent,
    /// Only the combiner of the tree is heard.
    RestartTree,
    /// Follows [`crate::Request::StoreCertificate`]. [`SharingUpdate::ReleaseCertificate`] answers it.
    ClaimedBound(CertificateBound),
    /// Answers [`SharingUpdate::EvaluateCertificate`].
    EvaluatedBound(CertificateBound),
    /// Answers [`crate::ToWorker::EvaluateAsGuest`] if the worker cannot load that job.
    EvaluationDeclined,
    /// Answers [`SharingUpdate::RepeatLeaf`].
    RepeatedLeaf(RepetitionResult),
    /// Repeats [`SharingUpdate::RetainRefutation`] on each later connection of the run.
    RetainedRefutation(Box<Refutation>),
}

/// From the leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SharingUpdate {
    Vector(VectorUpdate),
    Team(Box<Team>),
    /// Precedes the [`Team`] whose process indices it uses.
    Topology(Box<Topology>),
    Messages(Vec<TaskMessage>),
    BatchRelayed,
    /// The worker fetches this blob from the leader.
    EvaluateCertificate(BlobHash),
    /// The ledger holds the bound of this certificate, or another worker has decided its claim. Its
    /// submission and its evaluations end.
    ReleaseCertificate(BlobHash),
    /// The worker searches a leaf that another one has closed, on one further thread.
    RepeatLeaf(Box<Repetition>),
    /// The worker keeps it for the next leader. Its commit ends the run.
    RetainRefutation(Box<Refutation>),
}

/// The evidence that a worker has closed a leaf wrongly.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Refutation {
    /// The failure message of the job.
    pub message: String,
    /// The objective and the encoded values, which each leader verifies. `None` for a count.
    pub solution: Option<(f64, Bytes)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Repetition {
    pub path: Vec<Decision>,
    /// `None` asks for the number of feasible points.
    pub cutoff: Option<f64>,
    pub time_limit: Duration,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RepetitionResult {
    Undecided,
    /// The number of feasible points when counting, else 0.
    Closed(u128),
    /// The time limit ended a count that had found this many points.
    PartialCount(u128),
    /// The encoded values of a solution below the cutoff, in the original columns.
    Solution {
        objective: f64,
        values: Bytes,
    },
}

/// The bound on all feasible points that one worker has computed for a certificate.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CertificateBound {
    pub blob: BlobHash,
    pub bound: f64,
}

/// The vector of a committed solution, in the original columns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VectorUpdate {
    pub objective: f64,
    pub column_count: usize,
    pub encoding: VectorEncoding,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum VectorEncoding {
    Complete(Bytes),
    /// They apply in order to the vector with `base_objective`.
    Differences {
        base_objective: f64,
        differences: Vec<Bytes>,
    },
}

impl VectorEncoding {
    pub fn count_bytes(&self) -> usize {
        match self {
            Self::Complete(bytes) => bytes.len(),
            Self::Differences { differences, .. } => differences.iter().map(Bytes::len).sum(),
        }
    }
}

/// What a worker has sent over its links, and what it has dropped, since its previous report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PeerTraffic {
    pub task_bytes: u64,
    pub vector_bytes: u64,
    pub dropped_message_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub report: Report,
    pub busy_thread_count: u32,
    #[serde(default)]
    pub tree_shortage: Option<TreeShortage>,
}

/// The tree of a worker waits for memory, while its other tasks run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeShortage {
    pub required_bytes: u64,
    /// When the wait began.
    pub free_bytes: u64,
}

impl std::fmt::Display for TreeShortage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            formatter,
            "the tree needs {} MiB of free memory, and a worker has {} MiB; raise its memory limit",
            self.required_bytes.div_ceil(1 << 20),
            self.free_bytes >> 20
        )
    }
}

/// The assignment of one member, and what is known of the root.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Team {
    pub assignment: Assignment,
    /// A copy of the confirmed bound, for decisions that prove nothing.
    pub root_bound: f64,
    #[serde(with = "shunter_assignment::by_kind")]
    pub root_parts: ByKind<Option<RootPart>>,
    pub is_audited: bool,
    /// Those of the job. A leader of protocol version 5 omits them.
    #[serde(default)]
    pub rules: Rules,
}

/// Opaque data between the task sources of `kind`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskMessage {
    pub kind: TaskKind,
    /// The first receiver sets it from its own topology, so that a reply finds a sender whose index has changed.
    pub sender_index: Option<usize>,
    /// Process indices. The sender gets no copy.
    pub recipients: Range<usize>,
    /// The links that the message has passed.
    pub hop_count: u8,
    pub payload: Bytes,
}

impl TaskMessage {
    pub fn new(kind: TaskKind, recipients: Range<usize>, payload: Bytes) -> Self {
        Self { kind, sender_index: None, recipients, hop_count: 0, payload }
    }

    pub fn count_bytes(&self) -> usize {
        self.payload.len() + ENVELOPE_BYTES
    }
}
