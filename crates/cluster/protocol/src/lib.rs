//! Messages between workers and the coordinator.
//!
//! Every connection opens with a [`Request`]. A control connection then carries [`ToCoordinator`]
//! and [`ToWorker`] messages. Blobs take connections of their own, so they delay no control message.
//! A link between two workers carries [`PeerMessage`]s.
//!
//! Invariants:
//! - Messages on one connection arrive in order. Only checkpoints survive a reconnection: the worker
//!   repeats the unacknowledged ones in its [`Registration`].
//! - A message to a worker refers to the latest [`JobDescription`] on its connection.
//! - Job ids, epochs and sequence numbers are issued again after a restore, but never within one
//!   boot of a coordinator. So a worker uses the state of a job only with a boot that has compared
//!   its [`AssumedState`] with the ledger.

mod connection;
mod peer;
mod sharing;
mod solution;
mod to_coordinator;
mod to_worker;
mod transfer;
mod vector_history;

pub use connection::{
    Admission, AssumedState, JobShare, LeaderIdentity, MemoryShortage, PROGRAM_HEARTBEAT_INTERVAL,
    ProgramProgress, Registration, Request, Resumption, WorkerDescription,
};
pub use peer::{LinkScope, Neighbour, PeerId, PeerMessage, Topology};
pub use sharing::{
    CertificateBound, MemberStatus, PeerTraffic, Refutation, Repetition, RepetitionResult,
    SharingReport, SharingUpdate, TaskMessage, Team, TreeShortage, VectorEncoding, VectorUpdate,
};
pub use shunter_ledger::RunId;
pub use solution::decode_incumbent;
pub use to_coordinator::{CheckpointReport, Load, ToCoordinator};
pub use to_worker::{
    BlobSource, GuestEvaluation, Heaviness, JobDescription, LeafSet, Pacing, SingleThreadRun,
    ToWorker,
};
pub use transfer::{
    BlobHeader, CHUNK_TIMEOUT, PackedBlob, receive_blob, receive_blob_if, send_blob,
};
pub use vector_history::VectorHistory;
