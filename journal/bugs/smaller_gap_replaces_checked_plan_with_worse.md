# A smaller gap replaced a plan of an earlier version with a worse one

**Found by** the developer of [the related fix](repeated_proof_replaces_checked_plan_with_worse.md).

**How it showed.** 6533434 stopped a blend with 9-digit data and 40 binaries at `--gap 0.5` with the objective 4.2488. `check` accepts that plan.
The same `solve` with `--gap 0` created job 2, which reported 5.7542.

**Cause.** The stored job pruned with the larger gap, so `submit_or_resume` replaces it by a new job that starts from its solution. A new job solves the continuous
columns of a start again. The rows are dependent up to their rounding, so the exactly feasible values cost much more, as in [the Markov model](markov_optimum_exceeds_checked_solution.md).

**Fix.** The submit of the replacing job commits the stored values if they are better than the solved start. They must pass the verifier, the cutoff and the strict rules
of the new model. A warning says that the solution depends on the tolerance. The restart of a failed job takes the same path.

Of 1,000 random blends and depot models that 6533434 ran with `--gap 0.5`, no plan that `check` accepts got worse at `--gap 0`, and 55 were better than without this fix and
[that of the default penalty](smaller_gap_changes_default_penalty.md). The 97 plans that got worse or were dropped fail `check`, and have the same result as before.

**Not changed.** `--start-job` on a cluster creates a job for any model, so its start is solved again. So is a stored solution that breaks the rule for amplified violations,
even if no solution meets that rule: deciding that can take as long as a solve.

**Cost.** As after a [repeated proof](repeated_proof_confirms_contradicted_optimum.md), the objective can be below the optimum of a new job.

**Tests.** Those of `test_smaller_gap_replaces_checked_plan_with_worse.py`.
