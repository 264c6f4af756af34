# A tree at full size

**Problem.** The tree on first-order bounds cloned the root solver for each node, and ran 0.09 nodes per core-second.
The plan was a node that starts from its parent, re-solves only what the branch affects, and branches on fleet sizes and
duty counts: one node per core-second, with a rising bound.

**Decision.** No tree on first-order bounds. The old one was removed, and its cores separate split cuts.

## What a branch gains

Before making nodes cheap, we measured what an expensive one gains. On each of eight formulations with 50,000 variables,
the root ran for 80 s on one thread, and then for 20,000 more iterations. The six columns with the largest product of
fractionality, cost and the root of their value were branched on. Each child continued from its parent. The code is in
the commit "Measure the gain of branching on the first-order root".

| Formulation | Values of the columns | Gain of the weaker child after 300 iterations | After 3,000 (0.5 to 0.9 s) | Last cut rounds, per second |
|---|---|---:|---:|---:|
| rail | 0.5 to 2.6 | 0 | 0 | 5 |
| consist | 0.4 to 35.9 | 0 | 0 | 180 |
| hiring | 0.5 to 2.3 | 0 | 0 | 9 |
| outsourcing | 0.4 to 2.5 | 0 | 0 | 4 |
| roster | 2.5 to 6.4 | 0 | 0 | 5 |
| partition | 0.2 to 0.5 | 0 | 0, and once 15 | 7 |
| connection | 0.5 to 0.9 | 0 | 0 | 7 |
| integrated | 6.5 to 21.4 | 0 | 0 | 0.05 |

In 47 of 48 branches, one child did not pass its parent's certified bound. Two causes add up, and this test does not
separate them. The LP is dual degenerate, so one side of a branch is often free. And a branch disturbs the duals, which
then need thousands of iterations to certify a gain of a few units. One node per core-second allows about 500 iterations
at full size. A re-solve with the outside duals fixed is bounded by the full LP of the child, so it was not built.

Even a gain of 15 at every branch would not pay. A billion nodes are 30 levels, or 450, where the gap of `partition` is
about 15,000 and that of `rail` over 40,000. Gains in distant parts of the network add up, but their trees multiply. A
split cut is one level of branching, and the LP holds thousands of them at once (`root-separation.md`).

## What is lost

A job whose simplex root never finishes cannot close a gap that the cuts and the block bounds leave. The old tree could
in principle, but closed under 0.01% in minutes (`large-bound.md`).
