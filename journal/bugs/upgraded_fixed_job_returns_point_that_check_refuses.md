# An upgraded job with `--fix` ended as `optimal` with a plan that `check` refused

**Found by** the operator tester.

**How it showed.** The job of [the closed depot](fixed_job_returns_point_that_check_refuses.md), stored by 6533434 before its presolve, ended as `optimal`
after the upgrade, locally and on a cluster. A new job is `infeasible`.

**Cause.** If no solution of a job meets the rule for amplified violations, the model without the fixings decides whether the rule applies.
6533434 did not store the bounds that the fixings replaced, so the workers judged the fixed model alone, and dropped the rule.

**Fix.** Those bounds do not matter if the fixed model has a solution that meets the rule, or no solution at all. Before it upgrades a job with fixings whose model amplifies
the tolerance, the leader establishes one of the two, from the stored solution or by a search of up to 10 s. Otherwise the job keeps its solution and ends as `failed`,
with the advice to solve the model as a new job. A local `solve` has the files, and replaces the job itself. If the stored search ends during that command,
the command can end as `failed`, and its repetition replaces the job. The check follows the stored search, so it discards no tree.
A finished job is corrected by its [repeated proof](repeated_proof_confirms_contradicted_optimum.md).

| Rejected option | Reason |
|---|---|
| Apply the rule to every such job | A job would be `infeasible` although `check` accepts its plan |
| Fail every such job | Most have a solution that meets the rule |
| Search without a timeout | One thread of the leader would hold up the queue, and a local `solve` beyond its limits |

Of 600 random depot models that 6533434 had stopped or finished, 49 differed from a new job before these fixes. The 6 that still differ have the
objective of a new job that starts from their stored solution. `check` accepted every returned plan.

**Limits.** While a job continues its stored tree, it can report such a plan, under the warning about the earlier version's search.

**Cost.** Up to 10 s of one thread for each such job, which a local `--time-limit` does not shorten. On a cluster, the job also fails if that search ends without a result,
or if the model without the fixings has no solution that meets the rule either.

**Tests.** Those of `test_upgraded_fixed_job_returns_point_that_check_refuses.py`, and on a cluster `upgrade_fails_only_the_fixed_job_that_needs_unfixed_bounds`.
