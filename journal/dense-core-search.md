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

Every worker process runs the same passes. A seeded perturbation would diversify them; not built.
