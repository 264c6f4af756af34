//! The encoding of messages, commands, log records and snapshots: MessagePack with the names of
//! fields and variants.
//!
//! Invariants:
//! - Earlier bytes stay readable when a type gains a variant, or a field with `#[serde(default)]`.
//! - A reader skips the unknown fields of a message. A stored type has `#[serde(deny_unknown_fields)]`,
//!   since the next snapshot would lose them.
//!
//! MessagePack has one `nil`, so an encoded type must not contain `Option<Option<T>>` or `Option<()>`.

use std::io;

use rmp_serde::{Deserializer, Serializer, config::BytesMode};
use serde::{Serialize, de::DeserializeOwned};

/// A varint with a redundant byte. Each value of storage formats 2 to 4 starts with a shortest varint.
const STORED_PREFIX: [u8; 2] = [0x80, 0];
/// Far above the nesting of any encoded type, and low enough for the stack of a skipped field.
const MAX_DEPTH: usize = 64;

/// Appends the encoding of `message` to `buffer`.
pub fn append_message<T: Serialize + ?Sized>(message: &T, buffer: &mut Vec<u8>) -> io::Result<()> {
    // Without `ForceAll`, each byte of a hash or a leaf id would be an integer with its own header.
    let mut serializer = Serializer::new(buffer).with_struct_map().with_bytes(BytesMode::ForceAll);
    message.serialize(&mut serializer).map_err(create_invalid_data_error)
}

pub fn encode_message<T: Serialize + ?Sized>(message: &T) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    append_message(message, &mut bytes).map(|()| bytes)
}

/// Appends the result of [`encode_stored`] to `buffer`.
pub fn append_stored<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) -> io::Result<()> {
    buffer.extend(STORED_PREFIX);
    append_message(value, buffer)
}

pub fn encode_stored<T: Serialize + ?Sized>(value: &T) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    append_stored(value, &mut bytes).map(|()| bytes)
}

/// Returns whether `bytes` come from [`encode_stored`], and not from storage formats 2 to 4.
pub fn is_tagged(bytes: &[u8]) -> bool {
    bytes.starts_with(&STORED_PREFIX)
}

/// Decodes the result of [`encode_stored`].
pub fn decode_stored<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    let payload = (bytes.strip_prefix(&STORED_PREFIX))
        .ok_or_else(|| create_invalid_data_error("stored value lacks the prefix of its format"))?;
    decode_message(payload)
}

/// Decodes `payload`, which must hold exactly one message.
pub fn decode_message<T: DeserializeOwned>(payload: &[u8]) -> io::Result<T> {
    let mut deserializer = Deserializer::new(payload);
    deserializer.set_max_depth(MAX_DEPTH);
    let value = T::deserialize(&mut deserializer).map_err(create_invalid_data_error)?;
    match deserializer.into_inner().len() {
        0 => Ok(value),
        remaining_count => Err(create_invalid_data_error(format!(
            "{remaining_count} bytes follow the message in a payload of {} bytes",
            payload.len()
        ))),
    }
}

pub fn create_invalid_data_error(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Earlier {
        Submit { name: String, seed: u64 },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Later {
        Preempt,
        Submit {
            seed: u64,
            #[serde(default, skip_serializing_if = "Option::is_none")]
            priority: Option<u8>,
            name: String,
        },
    }

    fn create_earlier() -> Earlier {
        Earlier::Submit { name: "week".into(), seed: 7 }
    }

    fn create_later(priority: Option<u8>) -> Later {
        Later::Submit { seed: 7, priority, name: "week".into() }
    }

    #[test]
    fn earlier_bytes_stay_readable_after_a_new_field_and_variant() {
        let bytes = encode_stored(&create_earlier()).unwrap();
        assert_eq!(decode_stored::<Later>(&bytes).unwrap(), create_later(None));
    }

    #[test]
    fn later_field_is_skipped_and_later_variant_is_refused_by_name() {
        let decode = |value| decode_message::<Earlier>(&encode_message(&value).unwrap());
        assert_eq!(decode(create_later(Some(3))).unwrap(), create_earlier());
        assert!(decode(Later::Preempt).unwrap_err().to_string().contains("Preempt"));
    }

    #[test]
    fn extreme_numbers_and_byte_arrays_are_restored() {
        let value = (u128::MAX, f64::NEG_INFINITY, f64::MIN_POSITIVE, [200u8; 32], [1u8; 16]);
        let bytes = encode_message(&value).unwrap();
        assert_eq!(bytes.len(), 1 + 18 + 9 + 9 + 34 + 18);
        assert_eq!(value, decode_message(&bytes).unwrap());
    }
}
