# The reduced lattice basis stalls small goal programs

**Found by** the second core tester, in a comparison of random goal programs with version 0.3.0.

**How it showed.** A model has 12 integer quantities up to 5,000, three capacities and five demand equations. With `--relax-rows 'demand*=100'`, one thread has neither
the optimum nor a proof after 60 s and 1.4 million nodes. With each equation written as two inequalities, it is optimal after 23 nodes.
Of 40 seeds of the test's generator, 20 that version 0.3.0 solves within 0.05 s were unfinished after 2 s, and three of four of those after 60 s. Three others end only with the basis.
`--relax-rows` without a penalty does the same, and so does a model that has its own shortfall and excess columns and no option: among 227 random
goal programs with 2 to 16 integers that version 0.3.0 solves within 0.5 s, 29 were unfinished after 4 s.

**Promise.** A small job on healthy workers ends with its optimum; the [numerical tests](../../tests/numerics/README.md) count a solve of over 10 s as a failure. Version 0.3.0
is optimal after 21 nodes and 0.01 s, so this is a regression, from commit 1ab77f33.

**Cause.** `append_reduced_sums` (crates/solver/search/src/sum_columns/reduced_basis.rs) [replaces](default_penalty_stalls_wide_integers.md) the integrality of the wide columns by that of
the basis coordinates, whenever their equations have a shortfall and an excess column. Its metric assumes that each equation is met within `TYPICAL_VIOLATION`, and that each column
is free within its range. It ignores the costs and the other rows. In the stalled models the optimum violates the equations by 50,000 or more, so capacities and column
bounds define it. The coordinates are then skewed against the feasible region, and the search can no longer branch on the columns, which are only implied integers.

**Fix.** No metric can know which rows define the optimum. So the tree keeps the columns, as in 0.3.0, and a heuristic searches the whole problem in the reduced basis, with limits that double from 50 ms to 26 s
of counted work. Whichever ends first ends the job.

| Unfinished after 3 s on one thread, of 40 each | Goal programs of the test | Thin equations of 3 to 5 columns |
|---|---|---|
| 0.3.0 | 6 | 30 |
| The basis instead of the columns | 26 | 3 |
| **Both in turn** | 7 | 3 |

Two goal programs were unfinished only with the fix. With a longer limit they took 7.9 and 6.3 s, and 3.8 and 6.3 s with 0.3.0.

**Cost.** The attempts take about a third of such a model's time until they have had 51 s. A large model gets none, and a proof in the basis runs on one thread.

**Test.** `test_reduced_basis_stalls_goal_program`. It stops the job after 10 s of processor time.
