# A smaller gap replaces a plan of an earlier version with a worse one

**Found by** the developer of [the related fix](repeated_proof_replaces_checked_plan_with_worse.md).

**How it shows.** 6533434 stopped a blend with 9-digit data and 40 binaries at `--gap 0.5` with the objective 4.2488. `check` accepts that plan.
The same `solve` with `--gap 0` creates job 2, which reports 5.7542.

**Cause.** The stored job pruned with the larger gap, so `submit_or_resume` replaces it by a new job that starts from its solution. A new job solves the continuous
columns of a start again. The rows are dependent up to their rounding, so the exactly feasible values cost much more, as in [the Markov model](markov_optimum_exceeds_checked_solution.md).

**Still open.** No fix was tried. Job 1 keeps its plan for `recover --job 1`.

**Test.** `test_smaller_gap_replaces_checked_plan_with_worse` (expected to fail).
