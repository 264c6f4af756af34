//! What workers share besides the tree: the incumbent's vector, moves, and a large model's root.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shunter_ledger::BlobHash;

/// From a worker. Each may be lost with its connection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SharingReport {
    /// Stands until the leader has a better vector than the one with this objective.
    RequestVector { held_objective: Option<f64> },
    /// The first one makes the worker a member of the team that searches a large model.
    Status(MemberStatus),
    /// Improvements of the incumbent as sparse differences in the presolved columns.
    Moves(Bytes),
    /// The leader holds this blob since a [`crate::Request::SubmitHint`].
    RootSnapshot(BlobHash),
    /// Increments of counters that the leader sums without knowing their meaning.
    Usage(Vec<f64>),
}

/// From the leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SharingUpdate {
    Vector(VectorUpdate),
    Team(Team),
    /// The reply to [`SharingReport::Usage`]: what the other workers have added since the last one.
    Usage(Vec<f64>),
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
    pub busy_thread_count: u32,
    /// Present while the worker solves the root for the team.
    pub root: Option<RootProgress>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RootProgress {
    /// Certified for every feasible point, so it assumes no cutoff.
    pub bound: f64,
    /// Whether the simplex root has finished, so that a tree can be searched.
    pub has_tree: bool,
}

impl Default for RootProgress {
    fn default() -> Self {
        Self { bound: f64::NEG_INFINITY, has_tree: false }
    }
}

/// The role of one member, and what is known of the root.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Team {
    pub process_index: u32,
    pub process_count: u32,
    /// The threads of the members with a lower `process_index`.
    pub first_thread_index: u32,
    pub cluster_thread_count: u32,
    pub solves_root: bool,
    /// Whether the member dives from the root's solution even though there is an incumbent.
    pub is_diver: bool,
    pub root: RootProgress,
    pub root_snapshot: Option<BlobHash>,
}
