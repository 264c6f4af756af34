# Strong branching in lockstep

**Problem.** In crew and rail solves, 85 to 96% of the LP solves were estimates, mostly strong branching. A sparse pivot
is bound by scalar loads (`sparse-simplex.md`), and gathers are no faster than scalar loads on this processor.

**Decision.** The children of a node share its matrix and factorization. With one child in each of 16 single-precision
lanes, every sparse access becomes one vector load. Each lane keeps its pivots in product form, has exact steepest-edge
weights, and uses a one-pass ratio test without flips. Only the 5 columns per row with the smallest reduced costs can
enter. Single precision is safe because a lane only estimates: a child is pruned by certifying the parent's duals plus
the lane's change, which loses about 1% of the gain, and a child whose certificate fails is solved in double precision.

## Kernel

Microseconds per child at the root, 20 pivots, on a loaded shared VM.

| Model | Sequential | Portable lanes | AVX-512 lanes |
|---|---:|---:|---:|
| air05 | 500 to 750 | 144 | 89 |
| 6,000 duties | 310 to 560 | 84 | 35 |
| 10,000 duties | 560 to 910 | 126 | 86 |
| rail, 2,000 variables | 200 to 310 | 331 | 94 |
| seymour (4,944 rows) | 800 to 840 | 2,259 | 407 |

With plain arrays the compiler vectorized some loops across rows, so the lanes use intrinsics. Processors without
AVX-512 probe sequentially. On air05 a batch iteration takes about 190,000 cycles against a computed limit of 75,000:
31,000 for pricing, 14,000 for L and U, 20,000 for the updates in L2, and 10,000 for the row passes.

## In the search

One thread, shifted geometric means over air05 and 10 generated crew models. Work is the solver's deterministic
estimate in seconds. Differences below 10% are noise.

| Setting | Wall time | Work | Nodes |
|---|---:|---:|---:|
| Sequential reliability branching | 3.72 s | 3.52 | 136 |
| Lockstep at every node, 40 pivots | 3.38 s | 2.91 | 127 |
| And each child starts from its lane's basis | 2.73 s | 2.07 | 99 |
| The same with 64 pivots | 3.49 s | 2.42 | 81 |
| 64 pivots and a shorter lookahead | 2.73 s | 2.03 | 87 |

The optimum is flat, and the defaults lie between the last three rows. On 28 MIPLIB instances and 6 rail models, work
went from 0.361 to 0.323 and wall time from 0.47 to 0.45 s.

## What failed

- Lockstep under the old reliability rule gained only 20% and doubled the nodes: truncated gains were ranked against
  pseudocosts from whole solves. Where nodes take 20 pivots or more, all candidates are now ranked by probes.
- Probing at every node was slower on small MIPs with cheap nodes (0.36 s against 0.30 s), and on hypersparse LPs such as
  mod011, whose own pivots cost far less than dense lanes. Both keep the reliability rule.
- The lanes reported 25% more gain after 20 pivots than the simplex on a crew model. The column limit was suspected, but
  certifying the lanes confirmed their values: the simplex's bound flips were slowing it down. That led to its flip limit.
- The column limit does cause rare false cutoffs (air05), which fail certification and cost a sequential probe.
- Lanes that finish early stay idle, so with 7 pivots per child on average (rail, limit 48) there is no gain. Refilling
  lanes was not tried.

## Large LPs

The lanes were limited to 2,500 rows, so germanrr and bab6 probed one child at a time. Now only the basic variables that move get a row and an entry in the updates, and an estimate
of both costs replaces the limit. Milliseconds for 32 children of the root with 48 pivots each, in single runs on a loaded machine:

| Model | Rows | Sequential | Lockstep |
|---|---:|---:|---:|
| germanrr with cuts | 5,676 | 868 | 98 |
| bab6 with cuts | 19,571 | 1,879 | 413 |
| bab5 | 4,844 | 171 | 42 |
| mzzv11 | 7,658 | 193 | 100 |

Four defects had hidden much of the gain, also on small LPs:

| Defect | Effect | Remedy |
|---|---|---|
| A rebuilt LP forgot the density of its inverse | Most nodes with new sums did not use the lanes | The density is inherited |
| A lane cannot reject a row with a wrong weight | With unknown weights, a third of the gain on dc1c; with exact ones, 96% | Weights that are far from a random projection are replaced |
| The perturbation was 2e-6 | The duals certified nothing on germanrr, and a quarter of the gain on dc1c | With a hundredth of it, 60% and 97%. It is now a fiftieth |
| Pivots that were rounding noise | 10% of the lanes of dc1c failed, and were repeated sequentially | A tolerance of 1e-5 times the norm of the row leaves 1% |

Floors on the updated weights helped the lanes under wrong weights. In the simplex method they tripled the pivots of long solves, because a weight that is too high is never corrected. Neither has them.
A fifth of the candidate columns made bab6 2.5 times faster, but doubled its estimated gains, which then certified nothing.
