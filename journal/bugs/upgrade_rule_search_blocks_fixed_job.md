# The rule search of an upgrade ignored a stop, and fails a valid job with `--fix`

**Found by** the requests tester, as a regression from [that search](upgraded_fixed_job_returns_point_that_check_refuses.md).

**How it showed.** A job of 6533434 was feasible, but one thread needed over 10 s for its first solution. After SIGTERM, a local `solve` failed with
"interrupted before the solve started". Without a signal it took 11 s at `--time-limit 1`, and replaced the job. On a cluster, the job ended as `failed`.

**Cause.** The search ran inside the submit of a local `solve`, and nothing could interrupt it. Its timeout leaves the rule undecided.

**Fix.** The search ends when its job stops. At a signal, a local `solve` cancels a job that has no solution, and ends as `cancelled`. A stored solution still needs the
result of the search before it is written.

**Still open.** The timeout still fails the job, which keeps its solution and can be submitted again. No fix was tried. Without the search, the job can return a plan that
`check` refuses, which is worse. The workers could search instead, if the leader checked the rule before each commit of a solution.

**Tests.** `test_upgrade_rule_search_blocks_fixed_job`, and `test_upgrade_rule_search_replaces_valid_job`, which is expected to fail.
