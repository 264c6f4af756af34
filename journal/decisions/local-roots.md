# Cuts below the root, restarts, and node LPs

**Problem.** The railway models of `bench/lists/real.list` stalled within 1% after 0.2 to 5 million nodes, on an LP that was
only cut at the root. Figures are as in [conflict-learning.md](conflict-learning.md).

## Local roots instead of a cut pool

Adding a row rebuilds the simplex in time linear in the matrix, and bases of different threads must fit one row set. A node
with its own rows therefore costs as much as one with its own problem, and that also gets presolve. So subtrees get roots,
by the rule of ski rental: after they have cost a multiple of building one.

| Distance of the bound from the optimum | Without | With |
|---|---:|---:|
| ic97_potential | 1.2% | 0.25% |
| roll3000 | 0.65% | 0.07% |
| sp98ic | 0.31% | 0.09% |
| nsrand-ipx | 0.84% | 0.64% |
| neos-1456979 | 6.8% | 1.7% |
| swath3 | solved in 8.8 s | 14.5 s |

**The cost is not the building (10% of the time) but the open nodes, which lose their bases** (up to 35% on roll3000).

| Pivots for the first LP in the new root | icir97_tension | radiationm18-12-05 |
|---|---:|---:|
| The node's basis, mapped by row and column ids | 325 | 2,336 |
| The basis of the local root | 231 | 444 |
| The basis of the nearest node already solved there (taken) | 117 | 237 |
| For comparison, a node that keeps its root | 44 | 54 |

I expected the mapping to be nearly free. Tightened and removed rows make the mapped basis dual infeasible.

**Most of the gain disappeared** once the root's own cut loop ran to convergence with more separators: on 32 models, 11 were solved
with local roots and 15 without. Since then they are skipped on dual degenerate LPs, whose conflicts they lose, and need a
larger predicted speedup. Two such variants solved 12 and 13, against 12 without (mean ranks 3.5, 3.4 and 3.6), which is a tie at 30 s. They stay on
because they are the only cuts in long runs, which I did not measure. `Settings::local_root_work_factor` turns them off.

## Steepest-edge weights after a jump

A new basis kept the weights of the variables that stayed basic, although they belonged to an unrelated node. A weight that
is too high hides its row and is never corrected. Now all start at 1, and a selected row is rejected if its exact weight is
1.4 times the stored one, instead of 4 times.

| Pivots for the first LP of a task | Kept | Reset | Reset, and the stricter rejection |
|---|---:|---:|---:|
| supportcase40 | 334 | 200, 225 | 162 |
| neos-4387871-tavua | 1,569 | 471, 823 | 323 |
| rococoB10-011000 | 1,045 | 707, 719 | 689 |
| core2586-950 | 1,231 | 903, 912 | 899 |
| blp-ar98 | 190 | 191, 196 | 171 |

Dense cuts made pricing dominate on the wide railway models, so sifting starts earlier for long columns. A pivot took 103 us
instead of 166 on blp-ar98, and 59 instead of 74 on sp98ic, in one run each; later runs with sifting had 127 and 75 to 92.

## Threads for the tree

With the other task kinds running, the tree had 60 of 240 thread-seconds on bab5 and 98 on nsrand-ipx. Its weight now triples
at 30 nodes per thread-second. A weight of 30 times gave worse incumbents on blp-ar98, n3div36 and sp98ic.

## Restarts of the tree

Given the optimum as a cutoff, blp-ir98 took 0.7 s instead of 4 to 19 s, and sp98ic 6 to 8 s instead of 25 s or more. So the tree starts
again when the root has lost half of its columns. I could not separate its gain from the noise. On a crew model of 184 nodes
it only repeated work, so it needs 200 open nodes. There is no estimate of the tree size: the closed fraction of the gap decides.

## No measurable effect

| Tried | Result |
|---|---|
| Taking the child toward the incumbent first | Mean rank 2.7 against 2.6 among four variants |
| Rounding up to a leaf in 15% of the tasks | 4.1 against 3.3 among six |
| The root's cuts as rows of sub-MIPs | 4.0 against 3.3 |
| Sub-MIP budgets of 700 and 10,000 iterations | 3.3 and 3.0 against 3.4 among five |
| Perturbation by column length, smaller on logicals, larger on integers | 0.94 to 0.98 times the pivots per node on 32 models |
| Density limits of sparse solves from 0.04 to 0.25; half and twice the refactorizations | 0.93 to 1.08 times the time per node; a repeat of the default gave 1.00 to 1.05 |
| Resetting all weights when one is found too high; a large perturbation after 300 pivots | No fewer pivots |
| Four times the strong branching budget, with reliability 10 and reset weights | 13 solved against 12, mean rank 3.3 against 3.2 |

## The Gomory cut of the costliest column

On a roster model, one Gomory cut with a single entry closes 92% of the gap. Its aggregation is long, so the work limit skipped it for
2 of 10 seeds, which were unsolved after 2 s. With the row of the costliest fractional column first, all 10 take under 0.7 s.

## The held-out models did not gain

All search, cut and presolve changes since 0.1.0 together took the tuning models from 14 solved to 32, and the held-out ones from 18 to
18. The techniques were chosen from the losses of the tuning set, which had far more of them, and their costs on models that were
already solved were hardly measured. Small generated crew and rail models (8 each, 3 seeds) take 0.36 and 0.35 s against 0.30 and 0.32 s;
single ones of 1 to 3 s take up to 1.9 times as long. Learning, the RINS weight and the length of the cut loop each changed
those means by no more than the noise.

A restart's inherited basis can be worse than a cold start: 10,339 pivots against 7,557 on tbfp-network. Choosing the start with the
higher initial objective avoids that, but was measured on that model only, and not taken.
