# One leaf with epoch times repeats the search without presolve, and fails the job

**Found by** the answers tester.

**How it showed.** Four trains with times in epoch seconds and a delay cost of 5,000 stand beside a knapsack of 140 items. The tree is searched within seconds.
The job then computes for 40 s more, and ends as `failed` with "1 subproblems could not be solved", and a bound 0.002 below its solution. It needs no option.
With a smaller knapsack the job ends as `optimal`, but after 16 s instead of 0.5 s. `--relax-rows` with a penalty of 1e6 on rows with epoch times does the same.

**Promise.** A job on healthy workers ends with its optimum; the [numerical tests](../../tests/numerics/README.md) count `failed` as a failure. Version 0.3.0 ends as `optimal`
with the same objective in 4 s, so this is a regression, from commit 14aeca76.

**Cause.** Presolve widens a row by the rounding error of 1.7e9, and the cost magnifies that beyond the optimality tolerance. `solve_leaf` now closes a feasible leaf only on its
presolved bound, which stays below the exact completion. It then calls `exhaust_unreduced_model`, which searches the whole model again, on one thread, without presolve, and
up to `UNREDUCED_WORK_LIMIT`. Each model that needs more than that limit fails. The seeded comparison misses it, since its padding is trivial to solve.
Of about 2,000 seeded models, 11 reached that search, all of the kinds `epoch_slots` and `big_m_schedule`.

**Fix.** A feasible leaf first calls `exhaust_mixed_components`, which fixes each component without continuous columns at the leaf's values, and searches only the rest.
Presolve reduces each component separately, and no completion changes the objective of a pure integer one, so no dropped point is lost. One such search also closes
the later leaves whose fixed objective is no lower. After over 1,000 tied leaves, the search of the whole model still runs once, since their number can be exponential.

**Rejected.** Closing the leaf on its completion brings back the [wrong optimum](presolve_drops_margin_at_epoch_times.md). Fixing every integer column that presolve keeps
is no proof, since dominance can move a dropped point to other values of those columns. Neither was built.

**Left open.** If a row connects the hard part to the times, or that part has continuous columns, the search without presolve includes it.
[A later fix](connected_epoch_leaf_repeats_search.md) keeps presolve from adding such errors.

**Cost.** One search of the components with continuous columns for each improving leaf that stays above its presolved bound.

**Test.** `test_epoch_leaf_repeats_search_without_presolve`. It stops the job at 2.5 times the processor time of the same model with times from 0.
The case `completion_is_worse_beside_integer_component` checks the optimum that presolve drops, beside a small knapsack.
