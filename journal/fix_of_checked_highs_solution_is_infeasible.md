# `--fix` of a solution that `check` accepts is `infeasible`

**Found by** the clients tester, as a regression since 6533434.

**How it showed.** The solution of HiGHS for MIPLIB's `b-ball` has the value 1.500001, which violates rows by exactly 1e-6. `check` accepts it, and `--fix` of it ends as `infeasible`.

**Cause** (from the code and the control, not traced). The fixing becomes a bound that has the form of a margin, so the job gets the strict rule, although its model has no strict inequality.

**Still open.** No fix was attempted. A complete fixing that `check` accepts could be exempt from that rule.

**Test.** `test_fix_of_checked_highs_solution_is_infeasible`, which is expected to fail.
