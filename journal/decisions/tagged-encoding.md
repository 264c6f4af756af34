# An encoding that lets stored types grow

**Problem.** postcard is positional. `JobOptions`, `JobRecord` and `Job` could not gain a field, so new state was a `#[serde(skip)]` field with
a handwritten snapshot section (six of them), new arguments were wrapper variants, and the rows of a conflict were appended to a message.
A seventh `TaskKind` would have made every snapshot unreadable, because an `EnumMap` is stored as a tuple.

## The library

A `Refine` command with random subtrees. Bytes, and the best of 300 runs for encoding plus decoding, on one core of a loaded machine:

| Encoding | 1 checkpoint, 1 refinement of 10 branches | 100 x 20 refinements of 5 | 100 x 20 refinements of 60 |
|---|---|---|---|
| postcard (before) | 141 B, 1.3 µs | 140 KB, 1.56 ms | 907 KB, 14.3 ms |
| **rmp-serde, named, byte arrays as `bin`** | 344 B, 2.4 µs | 210 KB, 2.41 ms | 977 KB, 14.2 ms |
| rmp-serde, named | 351 B, 1.6 µs | 228 KB, 2.37 ms | 995 KB, 14.2 ms |
| ciborium | 326 B, 3.3 µs | 234 KB, 3.80 ms | 1,001 KB, 16.3 ms |
| minicbor-serde | 356 B, 1.8 µs | 237 KB, 2.27 ms | 1,004 KB, 15.0 ms |

The second row was measured with `serde_ignored` still in the decoder. Names cost about 140 bytes for a checkpoint and 28 for a refinement.
At the scheduler's limit of 8,000 checkpoints a second, the former is 1.1 MB/s of a budget of 10. A leaf id has 18 bytes instead of 16,
so the limit of a frame rose from 64 to 72 MiB, and a worker resumes as large a frontier as before.

prost and minicbor's derive have integer tags and would be smaller. They were not built: each needs an attribute on every field, a second
set of types for openraft's messages, and numbers that parallel branches must not both take. With serde, the existing derives stay.

**What failed.** `serde_ignored` was to refuse the unknown fields of stored data in one place. It fails with `non-string key` on a map
whose key is a hash or a tuple, and only once such a map has an entry. Stored types have `deny_unknown_fields` instead.
MessagePack also cannot tell `Some(None)` from `None`, which would have turned the removal of a limit into no change. That is now `LimitChange`.

## Converting formats 2 to 4

Replicas hold different snapshots and log suffixes, and do not know which of their last entries will commit.

| Option | Result |
|---|---|
| Each replica replays its directory at the start, and writes one new snapshot | Wrong: it applies entries that the leader may truncate |
| Translate each old command to a new one | The live ledger would keep every old rule |
| **Replay with a frozen ledger, and convert before the first new command** | All replicas convert at one index |

Until then a snapshot is written in format 4, and readers get a cached conversion. Converting after each applied batch would cost
the size of the state for each batch.

A stored value starts with `80 00`, a varint that postcard never writes, so no entry needs a flag, and a crash between the rewrites of
`log-end` and `log` is harmless. The frozen crate depends on no live type: it emits format 5 by field name, so a live field without a
default fails the tests of the fixtures. It has its own small tree, since `replication` would otherwise depend on `ledger`.

A snapshot of format 4 omits the inheritance of a deleted job, while a replayed log has it. The conversion ignores it, or replicas would differ.

**Check.** 4,000 random sequences of 200 commands, with every action and all 12 statuses, ran through the ledger of d1d5aa71 and the frozen
copy. Their snapshots were equal byte for byte after each of the 800,000 commands.

## Versions

Each side of a handshake sends its range. The highest version stays at the offset of the former single one, so a node of version 3 prints its
usual refusal. The cluster version is in the ledger. The leader raises it by one when a connection to each member negotiates a higher one, and
refuses to propose a command of a later version: a check in `apply` would come after an earlier follower has failed to decode it.

## Cutoffs in the ledger

The plan was that commands carry evaluated cutoffs, and that the ledger evaluates no rule. It was not built. A cutoff depends on the incumbent, the
lattice, the gap and the objective level, which four kinds of pipelined commands change. A proposer cannot know the other three at the index of its
entry, so each such command would need a second commit or a retry, and a start could no longer end a job in its own entry. The bound is also
rounded to the lattice after each checkpoint. Each job stores its `Tolerances` instead, so a new default changes no replay. The lattice arithmetic
of `CutoffRule` remains part of the format.
