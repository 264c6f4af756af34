# The dense simplex kernel

## Problem

On problems with 5 to 60 rows the tree has millions of nodes, and a sparse simplex spends 10 to 60
microseconds on each. A 130-line dense probe does a node in about one microsecond, without safe bounds.
The product has to certify every prune and fixing, and still be faster than the probe.

Figures: one thread of a loaded 32-core AMD EPYC (Zen 5, 2.85 GHz measured). Times vary by about 30%
between runs; node counts are exact.

## Choices

| Question | Chosen | Alternative, and why not |
|---|---|---|
| Precision | `f32` tableau, `f64` certificate | An `f64` tableau with a running error bound: twice the vectors, and the bound grows exponentially with the pivots. Not built. |
| Direction of the vectors | Along the rows, 16 rows in a panel | Along the columns, as in the probe: the pivot row is free, but row norms and the basic values need a horizontal operation for each row. Here one gather of the pivot row is the price (10 ns; 16 broadcast loads take 8.5 ns). |
| Ties with the threshold | One or two steps of iterative refinement of the duals through the tableau | Solving the node in `f64`: neos5 has ties at most leaves. |
| Infinite bounds | Implied bounds, recomputed when the threshold falls; a cost shift of 2e-5 on wide columns | Without them the residual reduced cost of a basic column makes the bound infinite. |
| Drift | Solve the node again from the slack basis; abandon it to the sparse engine if that fails too | Refactorizing needs its own code, and a new solve costs 5 to 50 microseconds. |
| Cost of the certificate on wide problems | Rebuild a model of the free columns once a frame has served 2,000 nodes | Certifying over all columns: 5x500 has 16 times the columns of a deep node. |

The first version had the probe's tree (78,679 nodes against 78,715 on 5x100_00), which checked both.

## Roofline

10x100_00 with its cardinality row has one panel. A node has 2.86 pivots and, at a leaf, one more ratio
test. I did not count the columns of a typical node; with 24, the update is 24 loads, 72 vector
operations and 24 stores, or about 36 cycles, and the arithmetic of a whole node is about 250 cycles.

Measured: 610 ns a node, or 1,750 cycles. The kernel is bound by latency, not by throughput. Measured
on this processor: gather 30 cycles, vector store to broadcast load 10, scalar store to vector load 15,
misprediction 29. The chain of one pivot, summed from those and from instruction latencies:

| Step | Cycles |
|---|---:|
| Row scores, horizontal maximum, loads of the row's values | 55 |
| Gather, ratios, horizontal maximum | 70 |
| Loads of the entering column's data, two divisions | 50 |
| Update up to the last norm | 50 |
| About two mispredictions (feasible, cut off, flip, loop exits) | 60 |

That is 285 cycles, and 3.4 such chains are 970 cycles. The profile gives the simplex 53% of a node,
the certificate 18%, fixing and dropping 6%, copying 5% and rebuilds 5%. So the simplex part runs at
its latency limit, and the node is 7 times above its arithmetic limit.

Sixteen nodes in the lanes of one vector would remove the chains. On paper that gives a factor of 2 at
most, because the lanes cannot drop columns and each node has to be transposed in and out. Not built.
Enumeration (dense-enumeration.md) removes the chains where it applies.

## Changes, each by itself

| Change | Effect |
|---|---|
| Bound flipping and steepest edge, against the probe | 2.58 pivots a node against 2.95 on 10x100_00 |
| Thin LTO instead of an incremental build without LTO | 1,095 to 678 ns a node: iterator adapters were not inlined |
| Full-width stores for single lanes (the compiler had made masked stores) | 6 to 9% |
| Cutoff test without waiting for the division; no unrolling of the flip loop | None measurable; reverted |
| Rebuilding 4 or 16 times as often, to drop redundant rows | misc07 0.65 to 0.59 and 0.88 s; pk1 0.52 to 0.60 and 0.77 s; reverted |
| Rebuilding after 2,000 nodes instead of 500 | 10x250_21: 4.0 s to 2.9 to 3.6 s; 8,000 is no better |
| Passing a parent's fixings on with a stolen node | Not built: 90,169 nodes with time slices against 90,011 without on 5x500_00 |

## Wrong guesses

- I expected 150 ns a node from instruction counts, four times too little.
- mas74 bounds a continuous column by 1e12. A residual of 1e-11 in its reduced cost took 20 off the
  bound, and nodes were abandoned. Bounds from 1e6 on are now replaced like infinite ones.
- An unbounded problem came out as `failed`, because the dense engine had replaced the root LP. It is
  now selected only after it has certified a finite root bound.
