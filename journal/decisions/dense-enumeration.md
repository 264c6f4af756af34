# Enumerating the bottom of the tree

## Problem

Most nodes have few free binaries, and the simplex on them is bound by latency (dense-kernel.md).

## Estimate before building

For each node of real trees I counted the assignments that the gap can afford, and took the cheaper of
enumerating and branching, at 1,500 cycles a node.

| Predicted speedup | 5x250_00 | 10x100_00 | 30x100_00 | mas76 | markshare_4_0 |
|---|---:|---:|---:|---:|---:|
| Compare each assignment with a table of 4 binaries | 3.0 | 1.5 | 1.1 | 1.3 | 5.7 |
| Bit sets over 9 binaries, 20 cycles for each assignment of the others | 7.8 | 1.8 | 1.0 | 1.3 | 34 |
| Two balanced lists, 64 pairs a cycle | 11 to 15 | 1.3 to 1.9 | 1.1 | 1.1 to 1.4 | 72 to 78 |

The bit sets won on simplicity: for each row and each of 64 levels, one 512-bit set holds the subsets
that may fit, so an assignment costs one AND for each row. It only filters. If an assignment passes,
the node is branched as usual, so it needs no path to a solution and tolerates other kinds of columns.

## Measured

One thread of a loaded machine, the cutoff at the optimum.

| Seconds | 5x250_10 | 5x500_21 | 10x100_00 | mas76 | markshare_4_0 |
|---|---:|---:|---:|---:|---:|
| Simplex only | 0.164 | 2.14 | 0.152 | 0.167 | 0.280 |
| Enumeration up to 2^14 assignments | 0.078 | 0.98 | 0.177 | 0.291 | 0.146 |
| Up to 2^18 | 0.043 | 0.58 | 0.127 | 0.338 | 0.027 |
| Up to 2^20 | 0.056 | 0.59 | 0.160 | | 0.017 |

It is used up to 8 rows and 2^19 assignments. An assignment costs about 30 cycles, not 20, and a table
15,000, not 6,000: the sets take 4 KB for each row, and do not stay in the first-level cache.

| Tried | Result |
|---|---|
| 10 rows, on 10x250_21 | 1.5 to 2.5 times slower than the simplex |
| 32 levels | 5x500_21 takes 1.0 s instead of 0.7: more false positives |
| Listing by two successors for each set, at constant cost | No faster: it loses the pruning by rows, so it lists 15 to 50% more assignments |
| Pruning the unflipped assignment too | 5 to 9% fewer assignments, no measurable time |
| Enumeration in the first passes of the core search | 5x100 takes 5.3 ms instead of 3.0: each solution fails several enumerations |

Not built: for 10 rows, lanes from the dual vectors of single pivots would prune assignments as the
simplex does. I estimate a factor of 1.2.

## Wrong guess

In the whole solver markshare gained nothing at first. Presolve finds its objective integral, so the gap
is 1e-6, and every node took the path for ties, which did not enumerate.

## Skipping the states that cannot afford a flip

mknapcb_5x500_01 became 8% slower between two commits with the same nodes and the same machine code in its hottest loop, so probably by
its alignment. Loading 8 states before storing any gained nothing: the enumeration kept 78.5% of the samples, against 79.2%. Keeping the
gap lane in an array of its own, and visiting only the states that can afford the flip, gave 77.4%, or about 9% of the run.
