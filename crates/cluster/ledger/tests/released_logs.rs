//! Logs that a release wrote must replay to the states that it had. Never regenerate a fixture.
//!
//! Those of 0.3.0 have jobs in a guide, in a later level and after a return to an earlier one, starts, pools,
//! predecessors, tokens, request ids, audits and refuted leaves. Most show a bug of that release, so a
//! changed rule that ignores `Rules` fails here, as it would split a cluster during a rolling upgrade.
//! Those of 0.4.0 have levels, counts, pools, audits, root states of each kind and a restarted tree.

use bytes::Bytes;
use serde::Deserialize;
use shunter_encoding::{decode_message, decode_stored, encode_stored};
use shunter_ledger::{BlobHash, Command, Ledger};

#[derive(Deserialize)]
struct ReleasedLog {
    /// Each stored command, with the hash of its reply and of the snapshot after it.
    entries: Vec<(Bytes, BlobHash)>,
    /// The snapshot before the second half of `entries`.
    snapshot: Bytes,
}

fn read_logs() -> Vec<ReleasedLog> {
    let archives: [&[u8]; 2] = [
        include_bytes!("data/logs-0.3.0.msgpack.zst"),
        include_bytes!("data/logs-0.4.0.msgpack.zst"),
    ];
    let decode_logs = |archive| -> Vec<ReleasedLog> {
        decode_message(&zstd::decode_all(archive).unwrap()).unwrap()
    };
    let logs = Vec::from_iter(archives.into_iter().flat_map(decode_logs));
    assert!(logs.len() > 55);
    logs
}

fn assert_replay_matches(mut ledger: Ledger, entries: &[(Bytes, BlobHash)]) -> Ledger {
    for (stored_command, expected_hash) in entries {
        let command: Command = decode_stored(stored_command).unwrap();
        // A replica of that release can read what a later leader writes at its cluster version.
        assert!(encode_stored(&command).unwrap() == *stored_command, "{command:?}");
        ledger.check_cluster_version(&command.action).unwrap();
        let reply = encode_stored(&ledger.apply(command.clone())).unwrap();
        let hash = BlobHash::hash_bytes(&[reply, ledger.encode_snapshot()].concat());
        assert!(hash == *expected_hash, "another reply or state follows {command:?}");
    }
    ledger
}

#[test]
fn released_logs_replay_to_the_released_states() {
    for log in read_logs() {
        assert_replay_matches(Ledger::default(), &log.entries);
    }
}

#[test]
fn released_snapshots_continue_to_the_released_states() {
    for ReleasedLog { entries, snapshot } in read_logs() {
        let ledger = Ledger::decode_snapshot(&snapshot).unwrap();
        assert_replay_matches(ledger, &entries[entries.len() / 2..]);
    }
}

/// The hashes show that each of these snapshots has the bytes that the release wrote.
#[test]
fn snapshot_after_each_released_command_continues_to_the_next_state() {
    for log in read_logs() {
        let mut ledger = Ledger::default();
        for entry in log.entries.chunks(1) {
            let decoded = Ledger::decode_snapshot(&ledger.encode_snapshot()).unwrap();
            ledger = assert_replay_matches(decoded, entry);
        }
    }
}
