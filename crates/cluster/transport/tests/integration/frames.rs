//! Property tests of the frame decoder on valid, damaged and random input.

use std::collections::BTreeMap;
use std::io::{Cursor, ErrorKind};

use futures::executor::block_on;
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use shunter_transport::{FrameReader, FrameWriter, MAX_FRAME_BYTES, encode_message};

type Message = (Option<String>, Vec<u64>, BTreeMap<u8, Vec<u8>>);

fn generate_message() -> impl Strategy<Value = Message> {
    (any::<Option<String>>(), vec(any::<u64>(), 0..50), btree_map(0..9u8, vec(0..9u8, 0..9), 0..5))
}

fn encode_frames(messages: &[Message]) -> Vec<u8> {
    let payloads = messages.iter().map(|message| encode_message(message).unwrap());
    payloads
        .flat_map(|payload| [(payload.len() as u32).to_le_bytes().into(), payload].concat())
        .collect()
}

fn decode_frames(bytes: Vec<u8>) -> (Vec<Message>, ErrorKind) {
    let mut reader = FrameReader::new(Cursor::new(bytes));
    let mut messages = Vec::new();
    loop {
        match block_on(reader.receive()) {
            Ok(message) => messages.push(message),
            Err(error) => return (messages, error.kind()),
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn messages_survive_any_fragmentation(
        messages in vec(generate_message(), 0..5),
        fragment_bytes in 1..200usize,
    ) {
        let (near, far) = tokio::io::duplex(fragment_bytes);
        let (mut writer, mut reader) = (FrameWriter::new(near), FrameReader::new(far));
        messages.iter().for_each(|message| writer.enqueue(message).unwrap());
        let receive_all = async {
            for expected in &messages {
                assert_eq!(&reader.receive::<Message>().await.unwrap(), expected);
            }
        };
        block_on(futures::future::join(writer.flush(), receive_all)).0.unwrap();
    }

    #[test]
    fn truncated_stream_yields_a_prefix(
        messages in vec(generate_message(), 1..5),
        position in any::<prop::sample::Index>(),
    ) {
        let mut bytes = encode_frames(&messages);
        bytes.truncate(position.index(bytes.len()));
        let (decoded, error_kind) = decode_frames(bytes);
        prop_assert!(decoded.len() < messages.len() && messages.starts_with(&decoded));
        prop_assert_eq!(error_kind, ErrorKind::UnexpectedEof);
    }

    #[test]
    fn damaged_stream_ends_in_an_error(
        messages in vec(generate_message(), 1..5),
        edits in vec(any::<(prop::sample::Index, u8)>(), 1..40),
    ) {
        let mut bytes = encode_frames(&messages);
        for (position, value) in edits {
            *position.get_mut(&mut bytes) = value;
        }
        let error_kind = decode_frames(bytes).1;
        prop_assert!(matches!(error_kind, ErrorKind::UnexpectedEof | ErrorKind::InvalidData));
    }

    #[test]
    fn oversized_length_is_refused_before_its_payload(length in MAX_FRAME_BYTES as u32 + 1..) {
        prop_assert_eq!(decode_frames(length.to_le_bytes().into()).1, ErrorKind::InvalidData);
    }
}
