//! The frames of the log files. Commands and snapshots pass through unchanged.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{convert_value, decode_payload};

#[derive(Serialize, Deserialize)]
struct LeaderId {
    term: u64,
    node_id: u64,
}

#[derive(Serialize, Deserialize)]
struct LogId {
    leader_id: LeaderId,
    index: u64,
}

#[derive(Serialize, Deserialize)]
struct Vote {
    leader_id: LeaderId,
    committed: bool,
}

#[derive(Serialize, Deserialize)]
struct Member {
    id: u64,
    address: String,
}

#[derive(Serialize, Deserialize)]
struct Membership {
    configs: Vec<BTreeSet<u64>>,
    nodes: BTreeMap<u64, Member>,
}

#[derive(Serialize, Deserialize)]
struct BlobReference {
    id: [u8; 32],
}

#[derive(Serialize, Deserialize)]
enum EntryPayload {
    Blank,
    Normal { command: Bytes, blobs: Vec<BlobReference> },
    Membership(Membership),
}

#[derive(Serialize, Deserialize)]
struct Entry {
    log_id: LogId,
    payload: EntryPayload,
}

#[derive(Serialize, Deserialize)]
struct StoredMembership {
    log_id: Option<LogId>,
    membership: Membership,
}

#[derive(Serialize, Deserialize)]
struct SnapshotMeta {
    last_log_id: Option<LogId>,
    last_membership: StoredMembership,
    snapshot_id: String,
}

#[derive(Serialize, Deserialize)]
struct Snapshot {
    meta: SnapshotMeta,
    state: BlobReference,
    blobs: Vec<BlobReference>,
}

#[derive(Serialize, Deserialize)]
struct Fork {
    id: u64,
    last_log_id: Option<LogId>,
}

#[derive(Default, Serialize, Deserialize)]
struct History {
    bootstrap_id: u64,
    forks: Vec<Fork>,
}

#[derive(Serialize, Deserialize)]
struct Admission {
    sequence_number: u64,
    boot_id: u64,
}

type Admissions = BTreeMap<(u64, u64), Admission>;

#[derive(Serialize, Deserialize)]
enum Record {
    SetVote(Vote),
    Append(Entry),
    TruncateAfter(Option<LogId>),
    SetCommitted(Option<LogId>),
    MergeAdmissions(Admissions),
}

#[derive(Default, Serialize, Deserialize)]
struct LogImage {
    vote: Option<Vote>,
    committed: Option<LogId>,
    snapshot: Option<Snapshot>,
    /// Formats 2 and 3 end after this field.
    entries: Vec<Entry>,
    history: History,
    known_member_ids: BTreeSet<u64>,
    admissions: Admissions,
}

/// Converts the first frame of a log of the storage format `version`.
pub fn convert_log_image<T: DeserializeOwned>(version: u32, payload: &[u8]) -> io::Result<T> {
    if version == 4 {
        return convert_value(&decode_payload::<LogImage>(payload)?);
    }
    let (vote, committed, snapshot, entries) = decode_payload(payload)?;
    let mut image = LogImage { vote, committed, snapshot, entries, ..LogImage::default() };
    if let Some(snapshot) = &image.snapshot {
        image.known_member_ids.extend(snapshot.meta.last_membership.membership.nodes.keys());
    }
    for entry in &image.entries {
        if let EntryPayload::Membership(membership) = &entry.payload {
            image.known_member_ids.extend(membership.nodes.keys());
        }
    }
    convert_value(&image)
}

/// Converts a later frame of a log.
pub fn convert_records<T: DeserializeOwned>(payload: &[u8]) -> io::Result<T> {
    convert_value(&decode_payload::<Vec<Record>>(payload)?)
}

/// Converts a frame of the file `log-end`.
pub fn convert_log_end<T: DeserializeOwned>(payload: &[u8]) -> io::Result<T> {
    convert_value(&decode_payload::<Option<LogId>>(payload)?)
}

/// Converts the frame of the file `log-admissions`.
pub fn convert_admissions<T: DeserializeOwned>(payload: &[u8]) -> io::Result<T> {
    convert_value(&decode_payload::<Admissions>(payload)?)
}
