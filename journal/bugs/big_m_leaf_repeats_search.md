# A big-M of 1e6 beside times in hours repeats the search without presolve, and fails the job

**Found by** the second core tester, among the seeded models of the kind `big_m_schedule` that reach the search without presolve.

**How it showed.** Three trains share a track. Their times run from 0 to 100 hours, with minutes divided by 60 as the data, a big-M of 1e6 and a delay cost of 5,000.
One row connects their order to a knapsack of 140 items. The tree is searched within seconds. The job then computes for 30 s more, and ends as `failed` with
"1 subproblems could not be solved", and a bound 2e-6 below its solution. It needs no option. With a big-M of 1,000 it is optimal.

**Promise.** A job on healthy workers ends with its optimum; the [numerical tests](../../tests/numerics/README.md) count `failed` as a failure. Version 0.3.0 ends as `optimal`
with the same objective in 7 s, so this is a regression.

**Cause.** That of the [case with epoch times](epoch_leaf_repeats_search_without_presolve.md), but no time is large here, so the advice to count the times from the
start of the plan does not help. The side -999992.2833333333 has a rounding error of 1e-10, which presolve adds to the row, and the cost magnifies it to 1e-6. The presolved bound of
the optimal leaf stays below the threshold, so `solve_leaf` (crates/solver/search/src/exact_leaf.rs) searches the connected model without presolve, up to `UNREDUCED_WORK_LIMIT`.
It takes an objective that is small enough for an optimality tolerance of about that size.

**Fix.** That of [the connected case](connected_epoch_leaf_repeats_search.md): beside a cost of 5,000, presolve skips each reduction with an error above 2e-11.

**Test.** `test_big_m_leaf_repeats_search`. It stops the job at twice the processor time of the same model with a big-M of 1,000.
