# What a gap target may prune

## Problem

With `--gap 0.02`, sp98ic took 28 s to a gap that it reached in 2.4 s without the option, and blp-ar98 and nsrand-ipx
did not reach it in 40 s. The gap lowered the one threshold that everything used. Reduced-cost fixing, restarts, dives and
sub-MIPs then removed every solution that was less than 2% better. A heuristic gets from 3% above the optimum to 0.5% in
dozens of small steps, and could take none of them.

## Options

| Option | Verdict |
|---|---|
| Heuristics use the exact threshold, and the root and the tree that of the gap | Not built: the root's fixings still remove the small steps from the heuristics' problem |
| Only nodes are pruned by the gap | Not built: plunges are a source of small steps too, so it could still be slower than no target |
| Workers ignore the gap, and the ledger ends the job | Never slower, by construction. But a depth-first engine visits many nodes that the gap would prune |
| **The same, except for depth-first search** | Chosen. It applies to the special engines and to a full frontier. Heuristics keep the exact threshold there too |

A worker commits at once when all its nodes come within the gap. A best-first job now prunes nothing by its gap, so it can
usually be resumed with a smaller one.

## Result

Seconds to a gap of 2% on 8 threads, seeds 1 to 3:

| Model | No target | `--gap 0.02` |
|---|---|---|
| sp98ic | 8.1, 2.4, 7.5 | 3.2, 7.8, 11.0 |
| nsrand-ipx | 8.5, 4.8, 5.6 | 13.5, 3.8, 9.1 |
| blp-ar98 | 13.7, 13.0, over 14 | 9.3, 6.0, 11.1 |

The two columns run the same search, so their differences are the noise of threads. On one thread they find the same
sequence of solutions, which a test checks.
