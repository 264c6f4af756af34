# A repeated proof contradicted the stored optimum, and `solve` printed that optimum

**Found by** the operator tester.

**How it showed.** 6533434 had stored `optimal` -999942.017, which owed 0.13 to the feasibility tolerance. The repeated proof ended with the bound -999941.889,
and `solve` printed the stored result without a warning. So it did if that proof ended as `infeasible` or `cutoff`.

**Cause.** Only a better objective or another count refuted the stored result.

**Failed attempt.** A new job replaced the stored one whenever the second search proved a bound above the stored objective, or that there is no solution.
That [replaced plans that `check` accepts](repeated_proof_replaces_checked_plan_with_worse.md) with much worse ones, or with none.

**Partial fix.** In those cases the job is replaced only if `check` refuses its solution, as it can for a job with `--fix`. The replaced job keeps its solution for `recover --job`.
Otherwise `solve` prints the stored result, and a warning with the status and the objective of the second search.
A second search that stops at a limit leaves the job unchanged, with the warning that its result is unconfirmed.

**Still open.** A stored solution that `check` accepts [keeps what it gains from the tolerance](upgrade_discards_valid_rounded_solution.md), so the stored objective can be
below the optimum of a new job. Removing that gain would make an acknowledged solution worse, which P2 forbids.

**Tests.** `test_repeated_proof_confirms_contradicted_optimum` (expected to fail), and the finished jobs of `test_upgraded_fixed_job_returns_point_that_check_refuses.py`.

**Cost.** The replacing job searches once more, and has a new id.
