# A tree at full size

**Problem.** The first tree on first-order bounds cloned the root solver for each node, ran 0.09 nodes per core-second, and was
removed. A job whose simplex root never finished could then never be proven. The aim is one node per core-second, with a rising bound.

**Decision.** An exact basis where its nodes take under about half a second (`crossover.md`). Elsewhere a node solves a window of
rows around the branch, with the other rows dualized. That tree gets few threads, because cuts gain more. No branching on sums.

## Three kinds of node

| Node | Time at 400,000 variables | Why it lost |
|---|---|---|
| The full LP from the parent's basis | `integrated` 8 s for 357 pivots, and over 30 s; `connection` over 30 s; also one pivot for a free child | With cuts, a row of the inverse has 10 to 50% nonzeros, so a pivot takes 10 to 20 ms. Four formulations reach no basis |
| First-order iterations from the parent | 0.6 s for 500 | The certified gain is 0 until thousands of iterations; see the last section |
| A window by the simplex method | 0.12 s for both children | Chosen |

The gains of both children at 50,000 variables, for the first three columns of the ranking that the engine uses:

| Formulation | 2,000 first-order iterations | 8,000 | Window of 500 rows, 0.01 s | 2,000 rows, 0.02 to 0.15 s |
|---|---|---|---|---|
| `held_out_a` | 0, 0; 0, 0; 0, 0 | 678, 0; 413, 160; 63, 1266 | 347, 324; 0, 28; 28, 0 | 822, 398; 341, 67; 41, 1251 |
| `consist` | 0, 0; 0, 0; 19, 22 | 0, 5; 16, 0; 25, 33 | 0, 2; 13, 9; 0, 0 | 0, 10; 23, 9; 0, 0 |
| `integrated` | 0, 1; 2, 0; 1, 4 | 4, 7; 2, 3; 1, 4 | 0 | 0 |
| `hiring` | 0, 0; 0, 0; 0, 2 | 7, 0; 0, 14; 6, 3 | 0 | 0 |

**Wrong guess:** that a window is useless because the full LP of the child bounds it. That is true of the exact LP, but a window is
solved exactly and the first-order child is not. Where duties connect everything, each dualized row is a free direction, and the
window gains nothing. The full LP gains little there too.

## Sums

The gain of the weaker child in the exact LP with cuts, for the best of 8 candidates at 5,000 variables and of 4 at 50,000.
Candidates were ranked by fractionality times mean cost. Columns of similar cost stand for fleet sizes and duty counts.

| Formulation | One column | Columns of equal cost | Costs within a factor of 2 | Positive entries of a row |
|---|---:|---:|---:|---:|
| `consist` | 184; 13 | 5; 431 | 869; 1,017 | 78; 30 |
| `roster` | 18; 4 | 11; 79 | 4; 0 | 30; 10 |
| `hiring` | 17; 10 | 11; 14 | 7; 1 | 75; 39 |
| `integrated` | 13; 6 | 101; 6 | 36; 0 | 13; 6 |
| `connection` | 0; 38 | 0; 29 | 0; 1 | 0; 27 |
| `held_out_a` | 0; 6 | 2; 6 | 27; 0 | 182; 14 |

The objective is smooth in a sum over a whole network, so rounding it costs little. Only `consist` gains, by 0.6% of its gap for
the first level and 0.1% for the second. A sum needs a dense row in the presolved model, which would tie all blocks and
neighbourhoods together and fit no window. It was not built.

## What went wrong

- With the crossover, the LP without cuts finished at full size, 12% below the first-order root on `consist`. Its cut loop then held a
  thread for the rest of the run. That LP is now given up once cuts have gained.
- Duals from the middle of a round of cuts certified up to 35% less than the root, or a negative number. The tree skips such roots.
- Each move to a new root first probed 60 columns again, which took all the time that the tree had. Scores now carry over.
- On `held_out_a`, 4% of the nodes chose a window whose solve had overflowed, because its gain looked infinite. The bounds stayed valid.
- While the root rises faster than the tree, all leaves tie at the root's bound, and the search dives. Restarts keep that tree small.
  On `consist` the cuts still gained 43 a second after 20 minutes on 4 threads, where the median branch gains 2.

## First-order nodes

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
at full size.

Even a gain of 15 at every branch would not pay. A billion nodes are 30 levels, or 450, where the gap of `partition` is
about 15,000 and that of `rail` over 40,000. Gains in distant parts of the network add up, but their trees multiply. A
split cut is one level of branching, and the LP holds thousands of them at once (`root-separation.md`).
