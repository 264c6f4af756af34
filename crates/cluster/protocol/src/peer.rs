//! Links between the workers of one run, which carry task messages and the incumbent's vector.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use shunter_assignment::ByKind;

use crate::{RunId, TaskMessage, VectorUpdate};

/// The `process_id` of a worker. Unlike its process index, it never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PeerId(pub u64);

/// Both ends of a link have the same scope, so one leader has compared both with its ledger.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkScope {
    pub leader_boot_id: u64,
    pub run_id: RunId,
}

/// What one worker knows of the groups. A group is a range of process indices, and each of its members has a link
/// to its head. Heads and combiners have a link to every head.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Topology {
    /// Rises with each change of the members or roles. A worker gets only the epochs that affect it.
    pub epoch: u64,
    pub process_index: usize,
    #[serde(with = "shunter_assignment::by_kind")]
    pub combiner_indices: ByKind<Option<usize>>,
    pub neighbours: Vec<Neighbour>,
    /// The group of which this worker is the head.
    pub headed_group: Option<Range<usize>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Neighbour {
    pub id: PeerId,
    pub process_index: usize,
    pub headed_group: Option<Range<usize>>,
    /// `None` if the neighbour opens the link.
    pub address: Option<String>,
}

/// Each may be lost with its link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PeerMessage {
    /// Accepts [`crate::Request::OpenLink`], and keeps an idle link open.
    Heartbeat,
    Task(TaskMessage),
    /// As [`crate::SharingReport::RequestVector`], for the head of the sender's group.
    RequestVector {
        held_objective: Option<f64>,
    },
    Vector(VectorUpdate),
}
