# The audit refutes a true `cutoff` with a point that violates a row by 1e-17

**Found by** the fuzzer of audit exports, at seed 7950003.

**How it showed.** A job with `--feasibility-tolerance 1e-6` fixed half of an earlier solution, and had its objective 181383.498 as the cutoff. It ended as `cutoff`.
The checker exited with 1, because HiGHS found a point with the objective 181297.498.

**Cause.** The status is right. That point needs `1.61 * 0.571427950310559 + 2.99 >= 3.909999`, which is false by 1e-17. The row's other free columns are integer, and its allowance is already at the limit
of 1e-6, so the fixed value [adds none](../../docs/user/guarantees.md#fixed-values). The optimum of the canonical model is 182080.498. The exact search timed out on 456 columns, and the checker then accepts a violation of 1e-9.

**Fix.** In a row with only integer and fixed continuous columns, HiGHS gets each side at most half a step from the next attainable activity. The exact points are the same, so no true counterexample is lost.
HiGHS now confirms the status.

**Rejected.** Exit code 3 if the exact search excludes the integers of HiGHS's point: it would no longer refute a false claim whose best point is such a point.

**Limits.** After a timeout, the checker needs [a further step](audit_refutes_true_result_after_timeout.md) if the row has a continuous column that only other rows fix.
A part of a solution that exhausts an allowance of 1e-6 can exclude that solution when it is fixed. The whole file gives `optimal` at 181383.498.

**Test.** `test_violation_beside_fixed_column_is_no_counterexample`, which also requires the refutation of two false bounds.
