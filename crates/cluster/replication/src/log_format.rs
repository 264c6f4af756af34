//! The log file: a header, one frame with a [`LogImage`], then one frame of records per fsync.
//!
//! Header: magic (8 bytes), format version (4), cluster id (16), replica id (8), CRC-32 (4).
//! Frame: payload length (8), CRC-32 of the payload (4), CRC-32 of those 12 bytes (4), payload.
//! Integers are little-endian. The header keeps this layout in every version.
//!
//! The file alone cannot tell a torn last frame from a corrupt or a missing one. So a replica also
//! appends a frame with its last log id to a second file before it acknowledges. A single voter,
//! which no peer can repair, syncs that frame too.

use std::io;

use serde::{Serialize, de::DeserializeOwned};
use shunter_encoding::{append_stored, decode_stored, is_tagged};
use shunter_legacy::{convert_admissions, convert_log_end, convert_log_image, convert_records};
use shunter_transport::{ClusterId, ReplicaId};

use crate::admission::Admissions;
use crate::log_image::{LogImage, Record};
use crate::types::LogId;

/// The version of everything in a data directory, the commands and the state included.
pub const STORAGE_FORMAT_VERSION: u32 = 5;
/// `shunter_legacy` reads the earlier formats. A replica rewrites its log at each start.
const OLDEST_STORAGE_FORMAT_VERSION: u32 = 2;
pub(crate) const LOG_FILE_NAME: &str = "log";
pub(crate) const LOG_END_FILE_NAME: &str = "log-end";
/// Holds the admissions that a poll has reported. The log cannot be written during recovery.
pub(crate) const ADMISSIONS_FILE_NAME: &str = "log-admissions";
const MAGIC: &[u8; 8] = b"SHNTLOG\0";
const FILE_HEADER_BYTES: usize = 40;
const FRAME_HEADER_BYTES: usize = 16;

/// The replica to which a data directory belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Identity {
    pub cluster_id: ClusterId,
    pub replica_id: ReplicaId,
}

/// The readable prefix of a log file.
#[derive(Default)]
pub(crate) struct DecodedLog {
    pub identity: Option<Identity>,
    pub image: LogImage,
    /// The whole log, if `image` ends before a missing blob. Only an override may continue from it.
    pub replayable_image: Option<LogImage>,
    /// Data that had been synced is unreadable. A torn last frame is not damage.
    pub is_damaged: bool,
    /// The file has format 2 or 3, whose snapshots record no former members.
    pub lacks_former_members: bool,
    /// A crash or an interrupted copy has left a partial frame, or no intact [`LOG_END_FILE_NAME`].
    pub may_be_truncated: bool,
}

fn append_checksum(mut data: Vec<u8>) -> Vec<u8> {
    data.extend(crc32fast::hash(&data).to_le_bytes());
    data
}

fn strip_checksum(data: &[u8]) -> Option<&[u8]> {
    let (contents, checksum) = data.split_last_chunk()?;
    (crc32fast::hash(contents) == u32::from_le_bytes(*checksum)).then_some(contents)
}

fn encode_header(version: u32, identity: Identity) -> Vec<u8> {
    let (cluster_id, replica_id) = (identity.cluster_id.0, identity.replica_id);
    let fields =
        [&MAGIC[..], &version.to_le_bytes(), &cluster_id.to_le_bytes(), &replica_id.to_le_bytes()];
    append_checksum(fields.concat())
}

fn decode_header(file: &[u8]) -> Option<(u32, Identity)> {
    let fields = strip_checksum(file.get(..FILE_HEADER_BYTES)?)?.strip_prefix(MAGIC)?;
    let (version, fields) = fields.split_first_chunk()?;
    let (cluster_id, fields) = fields.split_first_chunk()?;
    let cluster_id = ClusterId(u128::from_le_bytes(*cluster_id));
    let replica_id = u64::from_le_bytes(*fields.first_chunk()?);
    Some((u32::from_le_bytes(*version), Identity { cluster_id, replica_id }))
}

/// Returns whether the log `file` has a format that the next start converts.
pub(crate) fn is_earlier_format(file: &[u8]) -> bool {
    decode_header(file).is_some_and(|(version, _)| version < STORAGE_FORMAT_VERSION)
}

pub(crate) fn encode_frame(value: &impl Serialize) -> Vec<u8> {
    let mut frame = vec![0; FRAME_HEADER_BYTES];
    append_stored(value, &mut frame).expect("log records are serializable");
    let (header, payload) = frame.split_at_mut(FRAME_HEADER_BYTES);
    let (length, checksum) = (payload.len() as u64, crc32fast::hash(payload));
    header.copy_from_slice(&append_checksum(
        [&length.to_le_bytes()[..], &checksum.to_le_bytes()].concat(),
    ));
    frame
}

/// Returns the payload of the intact frame at the start of `data`, and the bytes after it.
fn split_frame(data: &[u8]) -> Option<(&[u8], &[u8])> {
    let (header, rest) = data.split_at_checked(FRAME_HEADER_BYTES)?;
    let (length, checksum) = strip_checksum(header)?.split_first_chunk()?;
    let (payload, rest) = rest.split_at_checked(u64::from_le_bytes(*length).try_into().ok()?)?;
    (crc32fast::hash(payload).to_le_bytes() == checksum).then_some((payload, rest))
}

/// `convert` reads a payload of an earlier format. After a crash, the files of a directory can differ in theirs.
fn decode_payload<T: DeserializeOwned>(
    payload: &[u8],
    convert: impl FnOnce(&[u8]) -> io::Result<T>,
) -> io::Result<T> {
    if is_tagged(payload) { decode_stored(payload) } else { convert(payload) }
}

pub(crate) fn encode_log(identity: Identity, image: &LogImage) -> Vec<u8> {
    [encode_header(STORAGE_FORMAT_VERSION, identity), encode_frame(image)].concat()
}

/// Returns the log id in the last intact frame of `file`, if any. The log was synced at least up to it.
pub(crate) fn decode_log_end(mut file: &[u8]) -> io::Result<Option<Option<LogId>>> {
    let mut log_id = None;
    while let Some((payload, rest)) = split_frame(file) {
        (log_id, file) = (Some(decode_payload(payload, convert_log_end)?), rest);
    }
    Ok(log_id)
}

/// Returns no admissions if `file` is damaged.
pub(crate) fn decode_admissions(file: &[u8]) -> io::Result<Admissions> {
    split_frame(file).map_or(Ok(Admissions::default()), |(payload, _)| {
        decode_payload(payload, convert_admissions)
    })
}

/// Fails only for an intact file of another format, or a text file.
pub(crate) fn decode_log(file: &[u8]) -> io::Result<DecodedLog> {
    let Some((version, identity)) = decode_header(file) else {
        // The magic and every length contain a zero byte, so a damaged log has some left.
        if file.len() >= MAGIC.len()
            && !file.starts_with(&MAGIC[..7])
            && !file.contains(&0)
            && str::from_utf8(file).is_ok()
        {
            let message = format!("the file `{LOG_FILE_NAME}` is text, not the log of a replica");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        return Ok(DecodedLog { is_damaged: true, ..DecodedLog::default() });
    };
    if !(OLDEST_STORAGE_FORMAT_VERSION..=STORAGE_FORMAT_VERSION).contains(&version) {
        let message = format!(
            "the data directory has storage format version {version}, expected \
             {OLDEST_STORAGE_FORMAT_VERSION} to {STORAGE_FORMAT_VERSION}"
        );
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let identity = Some(identity);
    let Some((payload, mut rest)) = split_frame(&file[FILE_HEADER_BYTES..]) else {
        return Ok(DecodedLog { identity, is_damaged: true, ..DecodedLog::default() });
    };
    let mut image: LogImage =
        decode_payload(payload, |payload| convert_log_image(version, payload))?;
    let mut is_consecutive = true;
    while is_consecutive && let Some((payload, next)) = split_frame(rest) {
        let records: Vec<Record> = decode_payload(payload, convert_records)?;
        is_consecutive = records.into_iter().all(|record| {
            // Otherwise two processes have written to the file.
            let is_next = !matches!((&record, image.entries.back()), (Record::Append(entry), Some(last))
                if entry.log_id.index != last.log_id.index + 1);
            is_next.then(|| image.apply_record(record)).is_some()
        });
        rest = next;
    }
    // A frame is written only after the previous one is synced, so a crash tears only the last.
    let is_damaged =
        !is_consecutive || (1..rest.len()).any(|offset| split_frame(&rest[offset..]).is_some());
    Ok(DecodedLog {
        identity,
        image,
        replayable_image: None,
        is_damaged,
        lacks_former_members: version < 4,
        may_be_truncated: !rest.is_empty(),
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;
    use crate::types::{Entry, create_log_id};

    const IDENTITY: Identity = Identity { cluster_id: ClusterId(7), replica_id: 3 };

    /// Returns a log with one entry per frame, and the end offset of the image and of each frame.
    fn create_log(entry_count: u64) -> (Vec<u8>, Vec<usize>) {
        let mut file = encode_log(IDENTITY, &LogImage::default());
        let mut frame_ends = vec![file.len()];
        for index in 0..entry_count {
            let entry = Entry {
                log_id: create_log_id(1, 1, index),
                payload: openraft::EntryPayload::Blank,
            };
            file.extend(encode_frame(&vec![Record::Append(entry)]));
            frame_ends.push(file.len());
        }
        (file, frame_ends)
    }

    #[test]
    fn log_ends_as_damaged_before_an_entry_that_is_not_the_next_one() {
        let (mut file, frame_ends) = create_log(3);
        file.extend_from_within(frame_ends[1]..frame_ends[2]);
        let decoded = decode_log(&file).unwrap();
        assert_eq!((decoded.is_damaged, decoded.image.entries.len()), (true, 3));
    }

    proptest! {
        #[test]
        fn truncation_keeps_the_complete_frames(entry_count in 0..9u64, position: Index) {
            let (file, frame_ends) = create_log(entry_count);
            let length = position.index(file.len() + 1);
            let frame_count = frame_ends.partition_point(|end| *end <= length);
            let decoded = decode_log(&file[..length]).unwrap();
            prop_assert_eq!(decoded.image.entries.len(), frame_count.saturating_sub(1));
            prop_assert_eq!(decoded.is_damaged, frame_count == 0);
        }

        #[test]
        fn flipped_bit_ends_the_log_before_it(entry_count in 1..9u64, position: Index, bit in 0..8u8) {
            let (mut file, frame_ends) = create_log(entry_count);
            let offset = position.index(file.len());
            file[offset] ^= 1u8 << bit;
            let frame_count = frame_ends.partition_point(|end| *end <= offset);
            let decoded = decode_log(&file).unwrap();
            prop_assert_eq!(decoded.image.entries.len(), frame_count.saturating_sub(1));
            prop_assert_eq!(decoded.is_damaged, frame_count + 1 < frame_ends.len());
        }
    }

    #[test]
    fn unknown_version_is_refused_by_number() {
        let error = decode_log(&encode_header(99, IDENTITY)).err().unwrap();
        let expected = format!("storage format version 99, expected 2 to {STORAGE_FORMAT_VERSION}");
        assert!(error.to_string().contains(&expected), "{error}");
    }
}
