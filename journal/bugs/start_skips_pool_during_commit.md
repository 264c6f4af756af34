# A start that committed beside a worker's solution skipped the pool

**Found by** the fix of [the pool's lost incumbent](pool_loses_incumbent_replaced_by_start.md), as a lead.

**How it showed.** With the incumbent 9, a start of 8 that committed while the leader was committing a worker's 7 was the incumbent, and then in no pool.

**Cause.** The leader pooled the incumbent before it took the solution lock, which starts and solutions also shared.

**Fix.** In a job with a pool, a worker's solution takes that lock exclusively, and pools the incumbent under it. The start of a repeated submit takes the lock like that of `update`.

**Cost.** In such a job, a start waits for the two commits of a solution.

**Test.** `start_that_overtakes_a_better_solution_enters_the_pool` in `crates/checks/emulate/tests/cluster/jobs.rs`.
