//! The messages between replicas. A connection carries a [`Hello`], then one request at a time.

use std::collections::BTreeSet;
use std::time::Duration;

use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, StreamAppendError, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};
use shunter_transport::ReplicaId;

use crate::admission::Admissions;
use crate::api_tokens::TokenHash;
use crate::barrier::Report;
use crate::blob_store::BlobId;
use crate::history::{History, HistoryId};
use crate::log_image::LogImage;
use crate::types::{LogId, Snapshot, Types, Vote};

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub sender_id: ReplicaId,
    pub sender_boot_id: u64,
    /// Tells a replica with an empty disk where the cluster is.
    pub sender_address: Option<String>,
    /// `None` if the sender's log is empty. It does not change while the sender runs Raft.
    pub sender_history: Option<History>,
    pub receiver_id: ReplicaId,
    pub is_sender_disk_full: bool,
    pub sender_version: String,
}

/// The request of a recovering replica to be admitted.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub history_id: HistoryId,
    /// The sender's address in the newest membership.
    pub address: String,
    /// What the sender knows, with its own boot admitted.
    pub admissions: Admissions,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Raft {
        request: RaftRequest,
        admissions: Admissions,
        /// What the sender has measured on this link.
        round_trip: Duration,
    },
    Poll,
    /// A poll, before which the receiver admits the sender if it answers at its address.
    Claim(Claim),
    /// A poll that also makes a recovering replica discard its plan. A replica that runs Raft in
    /// `overridden_history`, or in an ancestor of it, restarts instead of answering.
    Fence {
        overridden_history: Option<History>,
    },
    /// Asks the leader to admit the sender, and to commit a new entry.
    CommitBarrier(Admissions),
    /// Asks for the log after the first of `known_log_ids` that the receiver has too. The ids belong
    /// to the sender's history, and another history ignores them.
    CopyLog {
        known_log_ids: Vec<LogId>,
        /// The log includes the entries after a missing blob.
        is_override: bool,
    },
    /// Answered by a blob transfer instead of a [`Reply`].
    CopyBlob(BlobId),
    /// Asks which of these blobs the receiver holds.
    FindBlobs(Vec<BlobId>),
    GetTokenHash,
    /// Asks whether the receiver can hold these blobs, given with their sizes in bytes.
    CheckSpace(Vec<(BlobId, u64)>),
}

/// The requests that only a replica past the recovery barrier serves.
#[derive(Serialize, Deserialize)]
pub(crate) enum RaftRequest {
    Append(AppendEntriesRequest<Types>),
    InstallSnapshot(Vote, Box<Snapshot>),
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    /// The pre-vote of `elections.rs`, with the sender's last log id.
    CheckCandidacy(Option<LogId>),
    TransferLeader(TransferLeaderRequest<Types>),
    /// Asks whether a quorum confirms the receiver as the leader, and the sender is a voter.
    ConfirmVoter,
    /// Asks the receiver to open a connection to its leader.
    CheckLeaderAddress,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    /// The receiver is recovering, or is not the leader.
    Unavailable,
    /// A later boot of the requester's replica is admitted.
    Replaced,
    /// Not final: the requester transfers this blob and waits for the next reply.
    NeedBlob(BlobId),
    Append(Result<Option<LogId>, StreamAppendError<Types>>),
    InstallSnapshot(SnapshotResponse<Types>),
    Vote(VoteResponse<Types>),
    CheckCandidacy(bool),
    TransferLeader(TransferLeaderResponse<Types>),
    Poll(Box<Report>),
    /// Without the admissions, the new boot could know only that of its predecessor, and restart.
    BarrierCommitted(History, LogId, Admissions),
    /// `image` has no entries: `entry_count` frames follow, with the entries after `common_log_id`
    /// or, without that, after the snapshot.
    CopyLog {
        image: Box<LogImage>,
        common_log_id: Option<LogId>,
        entry_count: u64,
    },
    FindBlobs(BTreeSet<BlobId>),
    VoterConfirmed,
    CheckLeaderAddress {
        is_unreachable: bool,
    },
    TokenHash {
        boot_id: u64,
        hash: Option<TokenHash>,
    },
    CheckSpace {
        missing_bytes: u64,
    },
}
