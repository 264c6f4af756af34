# The log omitted the solution that ended a job

**Found by** the planner tester.

**How it showed.** In 5 or 6 of 8 jobs with `--gap`, the returned solution had no line.

**Cause.** The line was added with the result of the commit. If that commit ended the job, the job's scheduler was gone by then.

**Fix.** Before the state of a run is dropped, at the job's end, a level switch or a presolve result, the offer in progress is logged if it has the ledger's objective. Lines beyond 32 between two proposals are now counted in a line of their own; that part has no test.

**Cost.** None.

**Test.** `test_log_omits_solution_that_ends_job`.
