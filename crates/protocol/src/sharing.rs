//! What workers share besides the tree: the incumbent's vector, roles and the messages of tasks.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shunter_ledger::{BlobHash, RootPart};
use shunter_policy::{Assignment, ByKind, Recipient, Report, TaskKind};

/// From a worker. Each may be lost with its connection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SharingReport {
    /// Stands until the leader has a better vector than the one with this objective.
    RequestVector {
        held_objective: Option<f64>,
    },
    /// The first one makes the worker a member of the team that runs tasks outside the tree.
    Status(Box<MemberStatus>),
    Messages(Vec<TaskMessage<Recipient>>),
    /// Only the combiner of the tree is heard.
    RestartTree,
    /// Follows [`crate::Request::StoreCertificate`]. [`SharingUpdate::ReleaseCertificate`] answers it.
    ClaimedBound(CertificateBound),
    /// Answers [`SharingUpdate::EvaluateCertificate`].
    EvaluatedBound(CertificateBound),
}

/// From the leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SharingUpdate {
    Vector(VectorUpdate),
    Team(Box<Team>),
    Messages(Vec<TaskMessage<usize>>),
    /// The worker fetches this blob from the leader.
    EvaluateCertificate(BlobHash),
    /// The claim of this certificate is decided, so its submission and its evaluations end.
    ReleaseCertificate(BlobHash),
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
    /// They apply in order to the vector that the request named.
    Differences(Vec<Bytes>),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub report: Report,
    pub busy_thread_count: u32,
}

/// The assignment of one member, and what is known of the root.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Team {
    pub assignment: Assignment,
    /// A copy of the confirmed bound, for decisions that prove nothing.
    pub root_bound: f64,
    #[serde(with = "shunter_policy::by_kind")]
    pub root_parts: ByKind<Option<RootPart>>,
    pub is_audited: bool,
}

/// Opaque data between the task sources of `kind`. `Peer` is the recipient on the way to the leader,
/// and the sender's process index on the way from it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskMessage<Peer> {
    pub kind: TaskKind,
    pub peer: Peer,
    pub payload: Bytes,
}
