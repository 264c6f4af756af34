# Early incumbents for the dense engine

## Problem

On 20 knapsacks (5x100, 5x250, 10x100, 30x100; indices 0, 3, 10, 13, 21) the proof takes 109,884 nodes in
the geometric mean if the optimum is known, and 537,018 if the depth-first search has to find it.

## Options

| Method | Nodes until the optimum is found |
|---|---:|
| Passes with a falling margin on the threshold, scaled by the number of free columns (best of 18 settings) | 37,787 |
| Passes that fix a column once its reduced cost exceeds a rising fraction of the node's gap | 32,310 |
| Both | 28,898 |

The second is a core that adapts to each node, and is one multiplication in the exact engine. With the
proof after it:

| Method | Nodes in all |
|---|---:|
| Down child first, no heuristic | 418,677 |
| Fractions up to 0.15, growing by 1.3 | 227,502 |
| Up to 0.25 | 183,371 |
| Up to 0.4 | 186,893 |
| Up to 0.25, with the margin as well | 211,155 |

The margin was dropped. The passes end at 0.3. They find the optimum of 10x250_00 in 22 ms, and that of
mas74 in 14 to 90 ms.

## What went wrong

- Without an incumbent there is no gap. On 30x250 the first dive entered a cardinality that has no
  solution, and stayed there. Short dives in three rounding directions now come first.
- A poor first incumbent makes even a fraction of 0.04 a large core. Four passes from 0.001 on, and
  rounding toward the side with fewer locks, took the error on 30x500_00 after one second from 1,500
  to 261. Each by itself gave 229 and 254; both are kept because 30x250_00 went from 129 to 18 only
  with both.
- With zero reduced costs (markshare, pk1) nothing is fixed, and each pass is the whole proof. The
  passes therefore get all threads only until they stall, and the usual share for heuristics after that.
- Waiting for the end of each pass left threads idle. An idle thread now starts the next one: about 5%
  on 8 threads for four instances, and 29% slower for a fifth, which is within the noise of those runs.

## Long proofs, and many processes

The figures above are for proofs of seconds. Sizing an instance for 1,000 machines showed what happens
in longer ones. 10x500_25 on one thread, one run each:

| Setting | Seconds | Nodes |
|---|---:|---:|
| Cutoff at the optimum, no heuristics, no bound passes | 78 | 89 million |
| ... with the 6% for heuristics | 86 | 88 million |
| ... and the bound passes of the pool | 98 | 95 million |
| No cutoff, default settings | 197 | 178 million |
| No cutoff, no heuristics | over 400 | over 406 million |

The exact search is poor at finding the optimum. The core search finds it after 8 s of its own time, which
a share of 6% reaches only after 130 s. A cluster was worse: every process ran the same passes, so 16
machines found the optimum no sooner than one.

### Changes

| Change | Effect by itself |
|---|---|
| Keep all open nodes of a pass; beyond 4,000, take the worst first | Eight instances, 40 s of core search each: all optima, against seven. About 10% slower. On several threads the limit had also discarded the roots of the passes that idle threads had started early. |
| Steps of 8 ms instead of 1 ms | Time to the optimum on those eight, geometric mean: 2.4 s against 5.6 s. A node that a step leaves open loses its heuristic fixings. Steps now grow from 1 to 32 ms, so short searches keep their parallelism. |
| A share of 0.72 instead of 0.06 while passes are unfinished | One process of 8 threads, 10x500_25: 14.5 s against 73 s. Only on knapsacks, after 0.2 s, and if the first passes have ended. |
| Each process restarts the passes in its own best nodes | Not measured without the larger share. With it, see the middle column below. |
| A tenth of the bound passes once the core passes have finished | Bound passes had cost 12% (table above). Finished core passes put the proof within 5 to 50 times their cost. |

Seconds on 16 one-core machines, without a cutoff; one run each:

| Instance | Before | Share and regions, restart at 2 x the work | All changes, restart at 3 x |
|---|---:|---:|---:|
| 10x500_25 | 50.6 | 9.7 | 18.3 |
| 10x500_12 | 53.0 | 31.9 | 29.8 |
| 30x250_21 | over 75 | 45.0 | 33.9 |
| 30x250_22 | 55.4 | 40.5 | 34.3 |

Which pass finds the optimum is a matter of luck, hence the first row. Ten instances that take 0.1 to 30 s on
8 threads have the same node counts as before, or up to 5% fewer.

### What it costs

A process cannot know whether the previous holder of a region has searched it, so regions are searched
several times. Heuristics take 14 to 36% of a cluster's time, against 5% in one process. A knapsack that is
too large to finish keeps the large share for ever, and gets 40% fewer nodes in exchange for better solutions.

| Alternative | Why not |
|---|---|
| Leave out the last pass in regions | 32 processes did not find the optimum of 30x250_21 in 150 s. |
| A further pass at 0.4 | Costs several times all others; the passes up to 0.3 found all eight optima. |
| Partition one pass by a hash of the path and a rank | No repetition, but needs ranks that survive failures, and a top of the tree that all processes derive alike. Not built. |
| Slices of 200 ms or 2 s in the exact search | 0.3% fewer nodes on 10x250_21 and 1 to 3% on 10x500_25; the time is within the noise. |
