# Raft log, snapshots and blobs

## Problem

A whole embedded solve takes about 30 ms, and includes creating the store, an election and a handful of commits. A
cluster needs about 10 MB/s of log. An append and `fdatasync` of 200 bytes takes 0.29 ms on the development machine,
which is the floor for a commit.

## Log store

256-byte entries, 500 commits, three alternating runs on a loaded machine (ext4):

| | redb 5 | One append-only file |
|---|---|---|
| Commit of 1 entry | 0.92, 0.52, 0.37 ms | 0.34, 0.33, 0.28 ms |
| Commit of 256 entries | 1.25, 1.26, 1.18 ms | 0.50, 0.51, 0.51 ms |
| Create, and close | 1.0 to 2.6 ms, and 1.5 to 6.9 ms | one write and a rename; nothing to close |

The file was chosen. Besides the time, the barrier has to replace vote, snapshot and log in one atomic step, and to use
the readable prefix of a damaged file. With one file, the first is a rename and the second a loop over checksums.
Compaction is the same rename. The price is that the log after the snapshot lives in memory: 64 MiB, or the size of
the snapshot if that is larger.

Overwriting a preallocated file synced in 0.20 ms instead of 0.29 ms. That was not adopted: it would save under 1 ms
per embedded solve, and zeroing the file first costs more than that.

Only one frame is unsynced at any time. So a bad frame with a valid one after it is damage, and a bad last frame is a
torn write. The distinction matters only for a single replica and for the count of visibly lost disks.

## Snapshots are blobs

A snapshot is a small description and a blob with the serialized state. Chunking, hashing, durability and garbage
collection then exist once. The apply path pays only for a clone of the ledger.

## Garbage collection by pins

The first plan was to mark from roots: snapshot, log, and recent uploads. That races with a proposal that is between
its check and its append, and closing the race with a grace period would make safety depend on a clock. Instead each
in-memory entry and snapshot holds a reference count on its blobs. A proposal either pins the blob or is rejected. The
grace period only keeps an upload alive until its proposal.

## Blob transfer

The follower answers an append with the blob that it lacks, on the same connection, before Raft sees the entries. That
costs one round trip per blob. Heartbeats have their own connection: a 1 GiB blob caused no election. Later entries
do wait behind it (10.7 s for 1 GiB with three replicas on one loaded disk). Pushing the blob before the proposal
would avoid that, and was not built: a 15 MB model is about 70 times smaller, and search threads do not wait for
commits.

## Requests are not pipelined

One append is in flight per follower, and the batch grows while it waits. That gave 183,000 commits/s of 256 bytes and
246 MB/s of 16 KiB commands with three replicas, 25 times the log budget, so pipelining was left out.

## Election timeouts

openraft waits for the lease (the maximum timeout) and then for a random timeout, so 300 to 750 ms means an election
after 1.05 to 1.5 s. That is the longest setting that leaves half a second of the 2 s target for the election itself.
A shorter one would gain little, because search threads keep working through a failover, and would risk elections on a
loaded machine.

## Append timeout

The first version waited 15 s for the reply to an append, to allow for slow disks. The simulator's "time from the last
repair to a commit" showed the cost: an append to a follower that had lost power held up its replication for 14.4 s
after it was back. The timeout is now twice the duration of the previous append, from 2 to 60 s. The worst of the same
2,000 seeds fell to 6.8 s, and that one is a recovery whose source lost power in the middle of the copy.

## openraft's RPC deadlines

openraft expects the transport to enforce `soft_ttl`, and sends no other heartbeat to a peer until the last one ends. We
ignored it, so one lost heartbeat silenced the leader for 2 s, longer than an election timeout.
`shunter-sim log --seeds 1500`, no violation in any:

| Timeout of heartbeats and votes | Writes | Leader changes | Longest time from repair to commit |
|---|---:|---:|---:|
| 2 s or more, as before | 2,079,069 | 3,463 | 3.5 s |
| `soft_ttl` (75 and 225 ms) | 2,051,380 | 3,427 | 2.8 s |
| `soft_ttl`, or 4 times the peer's recent response time (chosen) | 2,060,372 | 3,471 | 3.1 s |

The simulation hardly separates them. The fixed deadline was rejected by argument: a vote waits for an `fsync`, so disks
that always need 225 ms would never elect a leader. Appends with entries get the same 75 ms from openraft, and keep
the timeout above, since each expiry would repeat a blob transfer. Connecting keeps its 2 s.

## openraft's storage suite

`get_log_state` reported the snapshot's id as the purged id, which is right only at startup. The id is now kept in memory.
A new record was not needed: openraft purges only after the snapshot is stored, and the file holds the entries after
it. Next, the suite found that a snapshot at exactly the purged id counted as disconnected and dropped the later entries;
a running replica cannot reach that state. `transfer_snapshot` passes a snapshot without the network, which in our design
carries the state blob first, so the suite's stores share one blob store.

## Deferred syncs for temporary directories

A trace of `solve` on a small model showed 15 syncs, at 3 to 5 ms each while other programs used the disk.

| Option | Assessment |
|---|---|
| Do not wait for the votes and the first image of a single replica | Saves 3 of 15. Not built. |
| Never sync a temporary directory | A long solve would not survive a power loss. Rejected. |
| Defer all syncs for one second, then sync everything | Chosen. A killed process loses nothing. A power loss in the first second loses under a second of work in a directory that the user did not name. |

`solve` on a 20-item knapsack, whole process, medians of 30 alternating runs, three times on reserved cores with a
shared disk: 18.6, 17.3 and 18.1 ms with syncs; 13.2, 12.7 and 12.1 ms deferred. A directory given with `--data-dir`
always syncs.

## Key type

`rcgen` generates P-384 keys by default, which was assumed to be P-256. A handshake then cost the leader 3.7 ms, three
quarters of it in P-384 arithmetic, and every worker makes one after a failover. The keys are now P-256.

## Late heartbeats

With 640 processes on a leader of one saturated core, heartbeats were late for a second. No follower campaigned, but openraft
refuses writes 750 ms after the last reply of a quorum. The refusal restarted the scheduler, which disconnected all workers for
6 s of handshakes. Retrying a refused proposal would reorder it with later ones. Instead the proposal queue now waits while the
last reply is older than 400 ms, and refuses its contents only when the leadership ends, after 1.5 s.
