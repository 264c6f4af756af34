# What one leader can commit

## Problem

With bundles, 1,000 x 20 emulated threads were 97% busy on paused time and 73% in real time. The
scheduler and the ledger share one lock, so together they have one core. A profile of the leader showed
no single cause: building paths 8%, the bound index 6%, the holder maps 10%, the allocator 10%. Its
throughput is about 8 MB of checkpoints per second, or 2 million subtree nodes.

## Changes

- **An assignment is one subtree.** Each leaf carried its whole path, often over 100 decisions. The
  leaves of a bundle share almost all of it.
- **Checkpoint intervals grow with the thread count**, to 3.3 s at 20,000 threads. A checkpoint holds
  about one stack per thread however long its interval was, so the rate falls in proportion.

These two were not measured by themselves. The others, at 1,000 x 20 threads, an 8 s tree, TLS and real
disks on a quiet 32-core machine, one run each:

| Change from the base | Busy | Ramp-down | Checkpoint data |
|---|---:|---:|---:|
| Base: 2 million open nodes, 102 releases under way, bundles of 64 | 73.6% | 5.5 s | 84 MB |
| **500,000 open nodes** | **84.8%** | **2.1 s** | 49 MB |
| No limit on the releases under way | 70.2% | 4.1 s | 90 MB |
| Bundles of 32 | 70.4% | 5.8 s | 83 MB |
| Bundles of 160 | 70.4% | 5.3 s | 78 MB |

## Second round: a ramp-down of 8 to 10 s

The leader committed about 8,000 transfers a second, and the end of a tree needs about 7 per worker, at
a rate that rises with the inverse of the remaining time. On paused time with 500 x 1 threads, a limit on
the releases under way showed what is needed: the equivalent of 13,000 transfers a second at 16,000
workers gave a ramp-down of 2.3 s, and 42,000 gave 0.8 s. Without a limit it was 0.2 s.

The guess was that most committed nodes are tiny, so that committing only the paths to the released leaves
would be the cure. It was the smallest of the gains. Each row is one run, and repeats differ by about
0.3 s. The 8-core machine runs the workers and all replicas, so it is saturated.

| Change, by itself | Setup | Ramp-down before | After |
|---|---|---:|---:|
| Paths only, mimalloc and no backup storm, together | 1,000 x 20, 8 cores | 7.6 s | 2.8 s |
| The faster [open tree](open-tree.md) of the ledger | 8,000 x 1, 8 cores | 2.9 s | 1.9 s |
| | 1,000 x 20, 8 cores | 3.1 s | 2.3 s |
| A fifth of the open nodes | 8,000 x 1, 8 cores | 1.9 s | 1.3 s |
| Checkpoints every 4 s | 8,000 x 1, 8 cores | 1.9 s | 1.5 s |
| Both, only while workers finish often | 1,000 x 20, 32 cores | 1.1 s | 1.0 s |
| | 16,000 x 1, 32 cores | 1.8 s | 1.5 s |
| Paths only | 50 x 20, paused time, 4 releases under way | 1.1 s | 0.9 s |
| | 1,000 x 20, 32 cores | 1.2 s | 1.0 s |

The first row compares a 20 s tree with a 10 s tree.

- **The backup storm.** When the leader fell 2 s behind, every donor looked like a straggler. At
  16,000 x 1 on 8 cores it made 77,000 backups, revoked 690,000 leaves, and never passed 63% busy. A
  backup now waits for 8 times the average reply time, and their rate is limited.
- **Small frontiers near the end.** Best-first search leaves the small nodes of each stack behind, and
  all of them reach the ledger in the last seconds. Large frontiers raise the bound of a tree that is too
  large to finish ([collecting](collecting.md)), so they shrink only while each worker needs new leaves
  more often than every 17 s, and only from 4,096 threads on.
- **Paths only.** The subtree beside a path is committed as one open leaf, and its changes wait for the
  periodic checkpoint. So do the statistics. The gain is small because half of a queue touches most paths.
- **The emulator was part of the miss.** It spent 20% in the system allocator and up to 17% in building
  paths that it did not need, and it falls behind exactly when the tasks get small.
- **Short runs hid the frontiers of long ones.** After 5 minutes at 1,000 x 20 the ramp-down was 4.0 s, with
  3.9 million open nodes at the peak. The guess was the room that each push adds to a frontier, but a cap
  on it left the peak at 3.0 to 4.0 million. Shrinking the frontiers earlier, in the same change, gave 1.6 s;
  the two were not measured apart. The peak has [another cause](collecting.md#keeping-the-bound-rising).

What did not help:

| Idea | Result |
|---|---|
| Flush 4 to 16 times before a release, so that the heaviest node is split and the halves are even | 31 to 37% fewer transfers at 500 x 1, but each takes longer: with 8 releases under way, a ramp-down of 1.8 to 2.2 s instead of 1.4 s |
| Fewer leaves per release: 32 or 20 instead of 64, at 1,000 x 20 | 2.6 s and 3.1 s instead of 2.3 s |
| A delay of 33 ms before a worker splits a new assignment, instead of 2 ms | The same ramp-down, and a ramp-up of 0.70 s instead of 0.48 s. It is now 2 ms at every size |
| 512 or 4,096 releases under way instead of 1,024, at 16,000 x 1 | 1.1 s and 1.4 s against 1.2 s |

The leader now makes about 25,000 transfers a second at 16,000 x 1, and the ramp-down of a 5-minute run
there is 1.9 to 2.6 s. The next step would be fewer messages: of the six in a transfer, two are
acknowledgements that could wait for another message. Per-machine relays were not built, because one
process with many threads is that relay, and meets the figures. Neither was
assigning a released leaf before its commit: a commit takes 3 ms until the leader is saturated, and
the same work would remain.

## What the emulator did not predict

With 9,940 real processes on a tunnelled network, a knapsack proof took 199 s, against 85 s with one process
per machine. The pool was empty at 6,000 to 10,000 checkpoints and 1 to 2 MB a second, with commits of 0.2 to
1.2 s, so the limit there is messages and not bytes. One suspect is the rule above: the workers held 5 to 13
open nodes each, so a donor had one stack to halve. It was tuned only on the synthetic tree, and this run was
not repeated without it.

## Joining

16,000 workers joined at 900 a second. The guess was the scheduler; the profile showed 75% in P-384
arithmetic, the default of the certificate library, at 3.7 ms a handshake. The certificates are now
P-256. A new worker also dialled a second replica after 400 ms, which tripled the handshakes exactly when
they were slow; it now waits 4 s.

That fix was half of one. P-384 stayed in the profile, at 21% of the leader, because it was also the key
exchange. Listing X25519 first changed nothing, since the TLS library's server ranks P-384 higher and asks
the client to retry. It is now not offered.

A failover at 16,000 x 1 on 8 cores still left the workers at 85 to 94% busy when the run ended, 13 s
later. With two changes, measured together, the lowest was 95%, and on 24 cores it is 99%:

- A worker whose threads are all busy waits up to 4 s before it dials, and dials at once when a thread
  runs dry. Before, the idle workers queued behind 16,000 handshakes, and slow ones were repeated.
- The new leader took the first few workers for a small cluster. It gave them short timeouts, short
  checkpoint intervals and large frontiers, and the open nodes rose from 590,000 to 1 million. For 15 s it
  now keeps the pacing that the workers bring.

The accept loop also yields after each connection, so that handshakes do not queue ahead of Raft. Its
gain is not measured by itself.

## 4,000 processes on one machine

Only 2,902 of them were connected at the end, and 15% busy. With 125 processes per core, a thread of the
leader gets as much time as one worker. With the workers at the lowest priority, and the changes above,
all 4,000 stay connected and are 94% busy. The share of each cause was not measured.

## A leak that reconciliation hid

One large run stood at 47 open leaves and no busy thread until the periodic reconciliation. Reading the
code gave one way to lose them: a duplicate's superseded checkpoint names leaves that are not open yet,
the scheduler takes them from their holder, and the holder's own checkpoint then opens them. A revoked
leaf now keeps its holder until that worker's inventory arrives. The counter `recovered_leaf_count` shows
any such leak, and the cluster tests require it to be 0.

## What the floor of 128 nodes a worker costs

The floor cut the checkpoints of 5,120 real processes from 1,144,000 to about 165,000
([thousand machines](thousand-machines.md)). At 16,000 x 1 emulated, one 5-minute run then had 2.1 million open
nodes, 98.7% busy threads and a ramp-down of 5.0 s, against 98.9 to 99.4% and 1.9 to 2.6 s. Real trees
decided. No floor between 8 and 128 was measured.
