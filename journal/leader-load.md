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

## What remains

A run needs about 12 to 14 transfers per worker, most of them at its start and end, and the leader
commits about 8,000 a second. That is short for 1,000 workers and long for 16,000: a 10 s tree took 31 s
there. Long runs hide it, and one process per machine avoids it. Per-machine relays were not built; one
process with many threads is that relay. The next step would be a checkpoint that commits only the paths
to the released leaves: most committed nodes are probably tiny, and close within milliseconds.

## Joining

16,000 workers joined at 900 a second. The guess was the scheduler; the profile showed 75% in P-384
arithmetic, the default of the certificate library, at 3.7 ms a handshake. The certificates are now
P-256. A new worker also dialled a second replica after 400 ms, which tripled the handshakes exactly when
they were slow; it now waits 4 s.

## A leak that reconciliation hid

One large run stood at 47 open leaves and no busy thread until the periodic reconciliation. Reading the
code gave one way to lose them: a duplicate's superseded checkpoint names leaves that are not open yet,
the scheduler takes them from their holder, and the holder's own checkpoint then opens them. A revoked
leaf now keeps its holder until that worker's inventory arrives. The counter `recovered_leaf_count` shows
any such leak, and the cluster tests require it to be 0.
