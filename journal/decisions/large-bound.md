# The bound of the full-size model

**Problem.** After 30 rounds of cuts, `generate rail --variables 20000 --seed 1` has a bound of 478,300 and schedules
near 492,000. The target is a gap of 1%. Figures are single runs on that model unless stated, on shared 8-core VMs.

**Decision.** Local cuts, and rounds that go on while they gain. Together they add 0.06 to 0.1%. Nothing that was
tried closes the rest, and the evidence below says that no local method will.

## Where the gap is

The LP spreads each train over about 7 duties: of 1,566 positive duties, 1,061 are below 0.2 and 2 are at 1. Such a
point lies inside the integer hull of almost every small set of rows. The gap comes from the lack of a global fit.

| Experiment | Gain over the bound with cuts | Upper limit |
|---|---:|---:|
| HiGHS on the crew rows of one weekday, other rows dualized, 25 s, 1,600 to 2,500 nodes | 12 to 15 | 640 to 780 |
| The same with that day's power and licence rows | 10 to 33 | 1,900 to 2,500 |
| The same for Saturday, solved | 105 (crew), 152 | |
| HiGHS on all of 5,000 variables with our cuts (bound 120,383), 90 s | 16 | |
| The same with only the duties integer | 74 | 804 |
| Our simplex tree, 8 threads, 180 s, 3,697 nodes | 0 | |

So Lagrangian blocks fail on their cost: one weekday is a 130th of the full model and has a gain of at most 0.16% of
the proxy's bound, of which thousands of nodes prove a fiftieth. A likely reason is that each dualized row adds a
direction of zero cost that branching has to use up first. Block cuts and their distribution over machines were
therefore not built again; `journal/decisions/cuts.md` has the earlier prototype.

## Local cuts

An exact test showed what small windows have left. It found a violation for 9% of the trains (power, consist, licence
and cover rows), and for 10, 33, 70 and 100% of the windows of 6, 10, 16 and 32 cover rows, of about 4% of the side.

A window's columns are merged by their coefficients, and its solutions become a decision diagram. A projection on
the hull gives the weights, and shortest paths in integers give the side and lift the zero columns. That subsumes
clique, odd-cycle, mod-k and cover cuts within the window, so none of them got a separator of its own. An LP-based
oracle was estimated at 0.2 s a window; the diagram takes 0.1 to 5 ms. Bounds after 70 s on one thread:

| Windows | Rounds | Bound |
|---|---:|---:|
| None | 71 | 478,414 |
| 16 cover rows | 63 | 478,593 |
| 24 cover rows | 46 | 478,647 |
| 32 cover rows, diagrams of 2 million nodes | 11 | 477,643 |
| 16 or 40 flow and power rows | 60, 28 | 478,402, 478,240 |
| 8, 30 or 60 rows without flow rows | 63, 34, 14 | 478,601, 478,575, 477,829 |
| 12 or 30 rows of any kind | 53, 29 | 478,585, 478,465 |

The two useful kinds add up: 20 cover rows with 6 and 12 rows of any kind reach 478,742 in 90 s. On the three models
of `bench/models/generate_weekly.py` local cuts change the bound at equal time by between -0.03% and +0.01%.

- **Wrong guess:** that the locomotive network hides local gains, since half of its arcs are fractional. It has none.
- A norm weighted by the values, coarser rounding of the weights and a lower minimum depth changed less than 0.01%.

## The loop

The old stall rule ended the loop while ten rounds still gained 0.01%. Bounds after 45 s, against 478,754 (478,576
without local cuts). The two machines differ by about 40, so only the first row is clearly worse:

| Change | Bound |
|---|---:|
| Keeping nearly tight cuts without a dual | 478,562 to 478,631, with three times the nonzeros |
| Parallelism limit of 0.8 or 0.95 instead of 0.5 (0.9 was chosen) | 478,767, 478,758 |
| Gomory rows of 150 multipliers instead of 40; the same on blocks of 1,500 rows | 478,670; 478,702 |
| Cuts of at most 300 nonzeros | 478,686 |
| At most 1,000 or 4,000 iterations a round instead of 2,000 (3,000 was chosen) | 478,704, 478,711 |

Longer Gomory rows gain per round (478,399 against 478,286 after 20) and lose it in time. Simplex solves of blocks and
lift-and-project would give rows of the same kind at a higher cost, and were not built.

With cheaper iterations, rounds of 400 were too short. At 60,000 variables, starting at 800 and local cuts from round
12 gave 1,353,053 after 12 s against 1,352,010; all variants were within 0.02% after 60 s.

## A tree on first-order bounds

Each node continues a copy of the root's solver for 2,000 iterations. Idle threads probe one child each. Reduced costs
fix columns, and a region of up to 100,000 entries goes to a sub-MIP.

| Model, 8 threads, from about round 30 | Tree | Further cut rounds from the same bound |
|---|---|---|
| 20,000 variables | +13 in 47 s (404 nodes) | About +240 in 25 s, on one thread |
| 400,000 variables | +311 in 160 s (117 nodes) | +1,400 in 115 s |

Most of the tree's gain is the root LP converging. A branch gains about 5, and the noise of a certified bound is 20 to
50. The tree therefore starts only when the cuts and the neighbourhoods have both stalled, and the heuristics keep a
share of the work that follows their gain. Its use is that the search is complete without a simplex root.

**What went wrong.** At first no node passed the root bound. Propagation gave the parking arcs large finite bounds, which
turned the dual repair off and multiplied the noise. A user's loose bounds would have done the same to the root, so
the repair now also treats distant bounds. On snp-02-004-104 that took half of the time and never won, so each loss
quadruples its interval.

## Naming the rows of an infeasible model

A model with too few duties ran until its time limit: with unbounded columns, an approximate ray proves only a finite
bound (5e16). Diverging duals now start a search on the original rows.

| Attempt | Result |
|---|---|
| Duals of the problem without an objective, ranked | No infeasible subset, even for a conflict of 12 rows |
| Duals of the elastic problem, ranked; the simplex method on the top rows | Finds those 12 rows. Fails on a fleet shortage at full size, whose ray has 90,000 rows |
| The elastic ray rounded to a grid of 2^-24, summed exactly | Certifies that shortage after 1,000 iterations |
