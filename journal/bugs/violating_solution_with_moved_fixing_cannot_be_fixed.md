# A solution with a moved fixed value and a violated relaxed row could not be fixed again

**Found by** the tester of the late solver fixes, with a fuzzer of round trips through `--fix`.

**How it showed.** With `300 share = 100`, `share` fixed at 0.333333 and another row relaxed and violated, the job is `optimal`. With `--fix` of its solution, it is `infeasible`.

**Promise.** docs/user/guarantees.md, Fixed values: a job's own solution file can be fixed again. For this model the bug is new in commit 833adf2e. Version 0.3.0 has it for `3 share = 1` and a solution without a zero.

**Cause.** Since the [last fix](solution_with_moved_fixing_cannot_be_fixed.md), the file lists every variable, so that `check` judges it. But `check` refuses a point that violates a relaxed row.
The other rows then got only the rounding error of a solution (crates/solver/reformulate/src/canonical.rs), and the solution uses an allowance of 9.99e-7. Without its zeros, the fixed value could move again.

**Fix.** If `check` finds only violations of relaxed rows, `admit_violating_point` makes the point satisfy everything else, as `admit_point` does if it finds none.
The relaxed rows keep their sides, so their charges and the table of allowances are unchanged.

**Test.** `test_violating_solution_with_moved_fixing_cannot_be_fixed`.
