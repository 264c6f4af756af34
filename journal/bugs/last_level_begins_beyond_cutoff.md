# A job with levels returned an integer plan beyond its cutoff as optimal

**Found by** the second core tester, in a comparison of integer models with their enumeration.

**How it showed.** A model of two binaries has the optimum 65. `--cutoff 64.9999999` ends as `cutoff`, but with `--relax-rows` on a row that holds, it ends as
`optimal` with the objective 65. Files with several objectives do the same. It takes a cutoff within 5e-7 plus 16 ulps of the plan's objective, as in a
search for a strictly cheaper plan: at an objective of 8.5e11, a distance of 0.001 is enough. The plan of the earlier level has to be that plan already, so a
start or the seed can change the status.

**Promise.** docs/user/guarantees.md, Results: only the terms of continuous variables may exceed the cutoff. docs/user/objectives.md: a level begins with the job's plan
"unless `--cutoff` excludes" it. Version 0.3.0 has the bug too.

**Cause.** From the code. A worker and a start check call `Problem::is_objective_within`, which gives integer terms no tolerance. `complete_plan`
(crates/interface/api/src/service/levels/setup.rs) passes no limit to `complete_start`, so the first incumbent of the last level meets only `CutoffRule::admits_objective` in
the ledger. Before presolve there is no lattice, and that test admits `limit_allowance` above the limit. A plan that was verified for an earlier level reached the last one through the same test.

**Fix.** The first incumbent of the last level has to pass `is_objective_within`. In the ledger, a value that was not verified for the last level gets no tolerance, and a worker of that level
decides such a start. The trivial solution is not affected, because a job with a cutoff has none.

**Cost.** A rule of cluster version 5.

**Test.** `test_last_level_begins_beyond_cutoff`, and `plan_of_an_earlier_level_gets_no_tolerance_at_the_cutoff` in `crates/cluster/ledger/tests/integration/plan_order.rs`.
