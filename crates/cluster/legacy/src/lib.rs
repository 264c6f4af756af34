//! Reads storage formats 2 to 4, replays their commands, and converts the result to format 5.
//!
//! **This crate is frozen.** It has its own copies of the stored types and of the ledger's rules as of
//! commit d1d5aa71. Their encoding is postcard, so the order of fields and variants is part of the format.
//!
//! Invariants:
//! - A stored log replays to the state that the writing version had.
//! - The converted state depends only on the applied entries, and not on the index of a replica's snapshot.
//! - The output has the names of format 5, so a live type that gains a field with a default needs no change here.

mod audit_log;
mod command;
mod conversion;
mod cutoff;
mod history;
mod inheritance;
mod job;
mod ledger;
mod open_tree;
mod raft_log;
mod record;
mod request_log;
mod root_state;
mod snapshot;
mod starts;
mod subtree;
mod tree_snapshot;

use std::io;

pub use command::Command;
pub use ledger::Ledger;
pub use raft_log::{convert_admissions, convert_log_end, convert_log_image, convert_records};
use serde::{Serialize, de::DeserializeOwned};
use shunter_encoding::{create_invalid_data_error, decode_stored, encode_stored};

/// Decodes `payload`, which must hold exactly one value.
fn decode_payload<T: DeserializeOwned>(payload: &[u8]) -> io::Result<T> {
    match postcard::take_from_bytes(payload).map_err(create_invalid_data_error)? {
        (value, []) => Ok(value),
        (_, rest) => Err(create_invalid_data_error(format!("{} trailing bytes", rest.len()))),
    }
}

/// Returns the live type with the field names of `value`.
fn convert_value<T: DeserializeOwned>(value: &impl Serialize) -> io::Result<T> {
    decode_stored(&encode_stored(value)?)
}
