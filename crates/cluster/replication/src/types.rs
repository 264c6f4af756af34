//! The types with which openraft is instantiated. Commands are opaque bytes at this level.

use std::any::Any;
use std::fmt;

use bytes::Bytes;
use openraft::alias;
use openraft_rt::deterministic_rng::DeterministicRng;
use serde::{Deserialize, Serialize};
use shunter_transport::Member;

use crate::blob_store::BlobReference;
use crate::state_machine::Applier;
use crate::term_starts::TermStarts;

pub(crate) type SeededRuntime = DeterministicRng<openraft::impls::TokioRuntime>;

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Proposal,
        R = ErasedReply,
        Node = Member,
        AsyncRuntime = SeededRuntime,
);

pub(crate) type Raft = openraft::Raft<Types, Applier>;
pub(crate) type Metrics = openraft::RaftMetrics<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type Membership = openraft::Membership<u64, Member>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type RaftSnapshot = alias::SnapshotOf<Types, Snapshot>;

/// The reply of the state machine. It never leaves the process, but openraft requires serde.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ErasedReply {
    #[serde(skip)]
    pub value: Option<Box<dyn Any + Send + Sync>>,
}

/// The payload of an ordinary log entry.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Proposal {
    pub command: Bytes,
    pub blobs: Vec<BlobReference>,
}

impl fmt::Debug for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "command of {} bytes, {} blobs", self.command.len(), self.blobs.len())
    }
}

impl fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

/// Describes a snapshot. The serialized state is itself a blob, so it needs no transfer of its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Snapshot {
    pub meta: SnapshotMeta,
    pub state: BlobReference,
    pub blobs: Vec<BlobReference>,
    /// Empty before cluster version 5.
    #[serde(default, skip_serializing_if = "TermStarts::is_empty")]
    pub term_starts: TermStarts,
}

impl Snapshot {
    /// Includes the last entry also if the snapshot records no others.
    pub fn list_term_starts(&self) -> TermStarts {
        let mut starts = self.term_starts.clone();
        self.meta.last_log_id.into_iter().for_each(|log_id| starts.record_entry(log_id));
        starts
    }

    /// Returns whether the snapshot reaches the index of `log_id`, and certainly has another entry there.
    pub fn contradicts_entry(&self, log_id: LogId) -> bool {
        let Some(last) = self.meta.last_log_id else { return false };
        log_id.index <= last.index && (log_id > last || self.term_starts.contradicts_entry(log_id))
    }

    pub fn list_blobs_mut(&mut self) -> impl Iterator<Item = &mut BlobReference> {
        std::iter::once(&mut self.state).chain(&mut self.blobs)
    }

    pub fn into_raft_snapshot(self) -> RaftSnapshot {
        RaftSnapshot { meta: self.meta.clone(), snapshot: self }
    }
}

pub(crate) fn list_entry_blobs_mut(entry: &mut Entry) -> &mut [BlobReference] {
    match &mut entry.payload {
        openraft::EntryPayload::Normal(proposal) => &mut proposal.blobs,
        _ => &mut [],
    }
}

/// Returns about the number of bytes that `entry` takes in the log.
pub(crate) fn estimate_entry_bytes(entry: &Entry) -> usize {
    const OVERHEAD_BYTES: usize = 64;
    match &entry.payload {
        openraft::EntryPayload::Normal(proposal) => OVERHEAD_BYTES + proposal.command.len(),
        _ => OVERHEAD_BYTES,
    }
}

pub(crate) fn create_log_id(term: u64, leader: u64, index: u64) -> LogId {
    LogId::new(*Vote::new(term, leader).leader_id(), index)
}
