//! A replicated state machine with a blob store that survives lost and rolled-back disks.
//!
//! Invariants:
//! - A replica acknowledges an entry or a snapshot only when it and every blob that it refers to
//!   are durable. After any disk error the replica stops.
//! - Raft runs only after the recovery barrier (`barrier.rs`). Until then a replica cannot vote,
//!   campaign, acknowledge or answer, because it has no Raft instance.
//! - Only [`Replica::bootstrap`] creates a cluster; an empty directory never does.
//! - A replica runs Raft in one history (`history.rs`) for a whole boot, and only with its peers
//!   in that history. To adopt a later one, it stops and must be started again.
//! - Safety depends on no clock. Time comes from `tokio::time`, and randomness from one seed.

mod address_check;
mod admission;
mod api_tokens;
mod barrier;
#[cfg(test)]
mod barrier_model;
mod blob_store;
mod blob_transfer;
mod disk;
mod disk_monitor;
mod disk_reports;
mod disk_reserve;
mod diverged_logs;
mod elections;
mod error;
mod full_disks;
mod health;
mod history;
mod history_selection;
mod identity;
mod leader_health;
mod log_copy;
mod log_format;
mod log_image;
mod log_store;
mod membership;
mod messages;
mod monitor;
mod node;
mod offline;
mod overlay_disk;
mod peer_client;
mod peer_link;
mod peer_server;
mod planned_stops;
mod proposals;
mod readiness;
mod recovery;
mod released_blobs;
mod replica;
mod request_scope;
mod round_trips;
mod rpc_timeout;
mod space_check;
mod state_machine;
#[cfg(test)]
mod storage_suite;
mod term_starts;
mod terms;
mod transfer_failures;
mod types;

pub use blob_store::BlobId;
pub use disk::{AppendMode, Disk, FileDisk};
pub use error::ReplicaError;
pub use health::{Health, Leadership, PeerHealth, Phase};
pub use history::HistoryId;
pub use log_format::STORAGE_FORMAT_VERSION;
pub use offline::{
    OfflineState, confirm_log_end, force_recovery, has_earlier_format, list_replica_files,
    read_offline_state, request_restore,
};
pub use overlay_disk::OverlayDisk;
pub use replica::{MAX_COMMAND_BYTES, Replica, ReplicaOptions};
pub use request_scope::run_in_request_scope;
pub use state_machine::{ApplyObserver, StateMachine};
