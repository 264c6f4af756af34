# One refinement operation at every level

## Problem

Work moves between threads, between processes and into the Raft log. Each transfer can lose or
duplicate a subtree, and most such faults leave the optimum intact, so tests of answers miss them.

## Options

These were compared by reasoning, not by measurement.

1. **A deque of nodes for each thread, and a separate checkpoint that walks all deques.** Stealing is
   cheapest, but a checkpoint has to stop all threads and rebuild a tree from paths, and the dense
   kernel would have to materialize each node that it opens.
2. **One shared tree, locked for each node.** Simple, but a node takes under a microsecond, which is
   less than a contended lock.
3. **A private depth-first stack for each thread, exported on request as a subtree.** The frontier of
   the process applies that subtree exactly as the ledger applies a refinement.

We chose 3. A thread pays nothing for a node that it opens and closes between two requests, and the
encoding cannot express a gap or an overlap at either level. The price is that an exported node is
resumed from its path. A steal therefore exports only the shallowest pending node and keeps the rest
of the stack; only a checkpoint exports everything.

## Cutoffs

Engines see only a threshold: the highest objective that is still of interest. `CutoffRule` derives it
in one place from the incumbent, the gap, the user's limit and the objective's lattice, and the ledger
uses the same rule to accept a refinement. The first version computed the gap cutoff as
`z - gap * |z|`; rounding can then report a gap one unit in the last place above the request, so the
allowance is reduced by a factor of 1 - 1e-9.
