# The ledger's open tree: speed, snapshots and stalls

## Problem

The leader applied about 2 million subtree nodes a second, a snapshot took up to 16.6 bytes an open node (target 16), a
restart with 11 million open nodes took 12.9 s (target 10), and the longest commit took 0.6 to 1.2 s.

`crates/cluster/ledger/examples/refine.rs` isolates the ledger: a million open leaves, of which random ones are closed or
replaced by a stack of 20 branches. That is 270,000 refinements per million nodes and no locality, so it is harder than
a real run. All figures are single runs on a shared 32-core machine, whose load moves them by about 20%.

## Applying refinements

| Step, each on top of the previous | Million nodes/s |
|---|---:|
| Base: one enum of 32 bytes, a free list, a hash map and a B-tree by bound | 1.4 |
| Group minima instead of the B-tree; separate leaves and branches, allocated in address order; 8-byte hash entries | 3.4 |
| Own linear-probing table with staged inserts; bounds in their own array; prefetch of a whole batch (1,000 leaves) | 3.5 |
| Prefetch 64 leaves at a time, and one lookup per refinement instead of three | 5.5 |
| Inlined hashing and chunk access | 3.6 to 4.7 (three runs under more load; no gain shown) |

The changes within one row were not measured by themselves.

- **Nothing needs the leaves sorted.** The ledger needs the lowest bound after each command, and the leaves above a new
  cutoff. A tree of (lowest, highest) per 8 leaves gives both, and most updates end at its first level.
- **Wrong guess: hashing.** Deriving ids was 5% of the profile. The cost is memory latency: a refinement touches a table
  entry, a leaf, its bound and a chain of branches, each a miss of the cache and of the TLB in a virtual machine.
- **Prefetching a whole batch gained nothing.** Probably its 5,000 pages exceed the TLB, so that each access walks the
  page tables again. Windows of 64 did gain.
- **Huge pages** (`glibc.malloc.hugetlb=1`) gave 3.5 against 3.3 on a quieter machine, and longer pauses on this one.
- **`hashbrown`** was the first id table. It touches two cache lines per lookup and has no way to prefetch, so the table
  is our own, of 60 lines. It is split 256 ways, so that growth moves 1/256 of the entries at a time.
- `Arc::make_mut` costs an atomic compare-and-swap per write. `triomphe` has no weak count, and needs a load.

What remains is about 200 ns a node, spread over the freeing of branch chains, the table and the allocator. Storing
each refinement as its encoded bytes, without branch nodes, would remove the chains. It was not built: one live leaf
would keep a whole refinement alive, and every assignment would have to decode all refinements on its path.

## Snapshots

The old snapshot used the wire encoding: a byte for each closed node, two or more for each branch. The new one stores
blocks of 131,072 nodes by field and by byte plane, and compresses each plane with zstd level 1.

| Bytes per open node | Wire encoding | Planes |
|---|---:|---:|
| The benchmark after 10 million nodes: random columns of 500, bounds of full precision | 17.5 | 11.5 |
| Emulated tree of 11 million nodes | 11.4 | 4.6 |

No encoding reaches 16 bytes on every tree. A path of *d* branches whose other children are closed holds *d* columns,
so few leaves below long chains cost more: the benchmark reaches 19.7 bytes after 10 million nodes on only 20,000
leaves. Such a snapshot is small anyway. Rounding the bounds down would save 3 bytes, and was rejected because a restored
replica would then differ from the others.

## The longest commit was not the snapshot

The stall of 0.54 s came 10 s after the pool was filled, and a snapshot at another time left no trace in the commit
latency. It was the scheduler's reconciliation, which held the ledger's read lock while it rebuilt a pool of 200,000
leaves. It now scans the tree in slices of about 2,000 lookups, and selects the leaves by a bound estimated from 4,096
samples, so it needs no sorted index either. A best-first iterator over the group minima was the alternative; it would
pass over every held leaf before the first free one, in one step.

An 8-minute run at 20,000 threads then had one commit of 2.05 s, together with a jump of 400 MB: the scheduler's map of 3
million held leaves had doubled. With that map split 256 ways, the longest commit of a 10-minute run is 0.11 s.

With 11.7 million open nodes the mean commit latency stays at 20 to 50 ms through a snapshot. Latencies of 1 to 2 s remain
where 1,000 workers send their first checkpoints or their resumptions at once: that is a queue of 500 checkpoints on an
8-core machine that also runs the workers, not a pause.

## Restart

12.9 s became 6.4 to 7.7 s to the first commit (4.7 s with huge pages), without a change to the recovery itself: restoring the snapshot and replaying
up to 64 MiB of log both run through the faster tree. The machines differ (16 cores before, 8 now). Workers suspend only
after a grace period that is longer than that, so no thread stops.
