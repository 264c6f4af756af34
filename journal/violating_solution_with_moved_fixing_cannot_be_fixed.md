# A solution with a moved fixed value and a violated relaxed row cannot be fixed again (open)

**Found by** the tester of the late solver fixes, with a fuzzer of round trips through `--fix`.

**How it showed.** With `300 share = 100`, `share` fixed at 0.333333 and another row relaxed and violated, the job is `optimal`. With `--fix` of its solution, it is `infeasible`.

**Promise.** docs/guarantees.md, Fixed values: a job's own solution file can be fixed again. For this model the bug is new in commit 833adf2e. Version 0.3.0 has it for `3 share = 1` and a solution without a zero.

**Cause.** Since the [last fix](solution_with_moved_fixing_cannot_be_fixed.md), the file lists every variable, so that `check` judges it. But `check` refuses a point that violates a relaxed row.
The other rows then get only `admit_rounding_errors` (crates/reformulate/src/canonical.rs), and the solution uses an allowance of 9.99e-7. Without its zeros, the fixed value could move again.

**Test.** `test_violating_solution_with_moved_fixing_cannot_be_fixed`.
