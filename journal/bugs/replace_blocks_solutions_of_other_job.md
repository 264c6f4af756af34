# A replacement blocks the solutions of another job

**Found by** the tester of the request fixes.

**How it showed.** While the leader prepared the replacement of a queued job, the running job reached its time limit without a
solution. A regression.

**Cause.** The lock that keeps the replaced job from improving was one for all jobs.

**Fix.** Each job has its own lock. A solution stops waiting for it when its job ends, since the scheduler commits one solution at
a time and would otherwise hold back the next job.

**Tests.** `test_replace_blocks_solutions_of_other_job`.

**Cost.** The replaced job's own solutions still wait during the preparation.
