# Refinements against other checkpoints

## Problem

The design claims that incremental refinements are as small as UG's primitive-node checkpoints and as fresh as saving every
open node. Neither half had been measured. `crates/cluster/ledger/examples/checkpoint_schemes.rs` replays a coordinator's log, and
computes what the other two schemes would have written and lost in the same run. The figures are in
`docs/benchmarks/checkpoints.md`.

## Results

- **"As small as primitive nodes" is wrong.** Primitive nodes take 1 kB/s where refinements take 42 kB/s. They are small
  because they hold almost nothing: the worker that started on the root keeps a part of it nearly to the end, so the root is
  the only primitive node, and a restart repeats 99 to 100% of the search so far. This replays our transfers, not UG's. UG's
  racing winner hands over all its open nodes, which would leave more primitive nodes and lose less.
- **Saving every open node is not always larger.** It was 4 to 6 times larger on solves of 100 s with 30,000 open nodes. It
  was smaller on a 5 s solve with 1,500 open nodes (24 against 36 kB/s), and in the first 23 s at 20,000 threads (1.4 against
  2.6 MB/s). There most leaves change within one interval, and each refinement pays 24 bytes for its id and cutoff, while a
  snapshot needs neither and is entropy-coded.
- Refinements stay. Their rate does not grow with the tree, and the figure for whole states is optimistic: it is one merged
  tree, whereas each worker would send its own paths, and the leader would have to find what each one closed.

One cutoff per checkpoint instead of one per refinement would save up to a third of the bytes of closed leaves. It was not
built, because the log uses 1.5 of its 10 MB/s.

## Measuring speedup

The first version compared whole parallel solves with the node rate of one-thread copies in their first minute, and showed
efficiencies of 150 to 180%. Heuristics take about 30% of that minute and under 6% of a whole solve, and early nodes are
slower too. Only copies that finish give a fair figure, which takes 14 minutes on 8 cores.

## An idle worker

| Release build | Resident | Private |
|---|---:|---:|
| mimalloc without huge pages (chosen) | 10.5 MB | 1.3 MB |
| Also eight startup libraries optimized for size | 10.4 MB | 1.3 MB |

Huge pages added 5.5 MB of private memory to a profiling build. In two pairs of 45 s runs they did not speed up a full-size
solve. A restart with 10 million open nodes was faster with them (2.0 against 3.6 s, and 4.7 against 6.4 to 7.7 s), but
building that tree was slower (5.6 against 3.7 s).

The rest is the binary: the kernel maps 64 KiB around each touched page, which makes 5.6 of its 15 MB of code resident.
Optimizing for size gained 0.17 MB and was reverted. Packed relocations would save 0.5 MB, but need glibc 2.36, which many
compute clusters lack. Dropping the clean pages after startup would lower the figure and free no memory.
