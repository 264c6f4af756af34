# An infeasible leaf repeats the search of an independent knapsack without presolve, and fails the job

**Found by** the second core tester, among the seeded models of the kind `epoch_means` that reach the search without presolve.

**How it showed.** One row with thirds limits two integer times in epoch milliseconds, and its side excludes the best times by 1e-4. It stands beside a knapsack of 140 items,
with which it shares no variable. After 38 s the job ends as `failed` with "1 subproblems could not be solved", and a bound 1 below its solution. It needs no option.
With a lower side that admits the same points, it is optimal in 3 s.

**Promise.** A job on healthy workers ends with its optimum; the [numerical tests](../../tests/numerics/README.md) count `failed` as a failure, and docs/user/guarantees.md says that
independent rows change no answer. Version 0.3.0 ends as `optimal` with the same objective in 4 s, so this is a regression.

**Cause.** Presolve widens the row by its rounding error, and fixes the times at a point that the canonical model excludes. So the leaves have no feasible completion.
For such a leaf, `solve_leaf` (crates/solver/search/src/exact_leaf.rs) calls `exhaust_unreduced_model` at once: the [fix of the pure integer components](epoch_leaf_repeats_search_without_presolve.md)
applies only to a feasible leaf. That search had a presolve without dual reductions in version 0.3.0. Since commit 1ab77f33 it has none, so it probably no longer reduces the
model to the knapsack, for which it has a faster engine. It exceeds `UNREDUCED_WORK_LIMIT`, and the leaf is quarantined.

**Fix.** With [the limit on rounding](connected_epoch_leaf_repeats_search.md), the row is no longer widened, so no such leaf arises. `absorb_row_exactly` then turns a row
whose other columns are fixed into the bounds of its one integer column, in exact decimal arithmetic.

**Failed attempt.** The limit alone. The row and its two columns stayed in the problem, so the engine for knapsacks did not apply, and the job was open after 25 s.
For the same reason, a row of only binaries is now exempt from the limit, except in a count.
Leaving a violated row of integers to the search cost 22 s of heuristics on seed 8300326 with its large padding, so that is now a conflict (`test_presolve_refutes_row_that_only_rounding_admits`).

**Test.** `test_infeasible_leaf_repeats_search`. It stops the job at twice the processor time of the same model with the lower side.
