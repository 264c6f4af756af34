# After a timeout, the audit refuted a true result with an inexact point (partly open)

**Found by** a lead from the limits of [an earlier fix](audit_refutes_cutoff_beside_fixed_column.md).

**How it showed.** A knapsack of 45 binaries has the row `0.92 extra + 1.61 share >= 0.919999`, and an equation sets `share` to 0.5714279503. With `--feasibility-tolerance 0` it is `optimal` at -1042, which is right.
The checker exited with 1, because HiGHS found -1825 with `extra` = 0, which violates that row by 2e-11.

**Cause.** After a timeout of the exact search, a point of HiGHS with violations of up to 1e-9 refutes a claim, even if that search has already excluded its integer values.

**Fix.** Before such a refutation, an exact LP fixes the point's integers. If it is infeasible, its last tableau row names the integer columns that would have to move, and HiGHS solves the parts of the region in which one does.
That repeats for each new point. If HiGHS proves all parts, the exit code is 3. In every other case, and for a model with a coefficient or cost up to 1e-6, the refutation stands.

**The first version confirmed such a claim,** and a second reader showed that this loosened the checker. For a model with a range of 2e-8, HiGHS proves the bound 787.6 of the parts, whose optimum is 783.
So the false bound 787 passed, which the inexact point had refuted. `test_false_bound_of_highs_confirms_no_claim_with_inexact_point` shows it.

**Open.** That step has one more `--time-limit`. If it expires too, a true result is still refuted. Exit code 3 instead would stop refuting the false claims of each model whose exact LP is too slow.

**Tests.** `test_exactly_excluded_point_is_no_counterexample`, which also requires the refutation of two false bounds, and `test_parts_without_the_hint_keep_the_optimum`.
`test_inexact_point_of_highs_refutes_after_timeout` is expected to fail.
