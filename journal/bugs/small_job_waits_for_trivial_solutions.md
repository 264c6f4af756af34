# A small job waited for the trivial solutions of all queued jobs

**Found by** the service tester, in a test of the budget of verified problems.

**How it showed.** A coordinator under `ulimit -d` of 512 MiB has ten queued jobs of 2.6 million nonzeros. A job of 20,000 nonzeros with a higher priority and `--time-limit 15` gets the only worker,
and ends as `time_limit` without a node, a bound or a solution. It has no `waiting_reason`. If the large jobs have a cutoff, it has a solution after 0.3 s.
The test shows the same under 1 GiB. Version 0.3.0 passes it, so this is a regression. Commit f818462d already fails.

**Promise.** B4: the worker is idle while the job's time limit runs.

**Cause.** The commit of a presolve (crates/cluster/coordinator/src/connections.rs) calls `try_trivial_solution`, which waits in order for `trivial_solution_budget`, behind a completion of up to 5 s for each queued job.
It compares the model with `MIN_TRIVIAL_NONZERO_COUNT` only afterwards, so the small job waits for a step that it then skips.

**Fix.** A model whose blob is too small for that many nonzeros skips the step before the wait. Of the attempts that follow a submit, only one at a time waits for the budget,
so the commit of a larger job waits for at most that one and those in progress.

**Test.** `test_small_job_waits_for_trivial_solutions`.
