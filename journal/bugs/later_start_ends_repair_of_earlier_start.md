# A second start ends the repair of the first one

**Found by** the tester of the solver fixes, in the code that [repairs starts side by side](unrepairable_start_delays_later_start.md).

**How it showed.** A job gets a start that needs one changed zero, and then a worse partial start. On a worker with one thread, the first start is never repaired: the job keeps the
worse plan for millions of nodes. Without the second start it is optimal after 30,000 nodes. The status shows only the latest start, as `repaired`.

**Promise.** docs/user/cli.md: any other start is repaired by a worker, or ignored. This one stays pending without an attempt. Version 0.3.0 repairs it, so this is a regression, from commit 47f37649.

**Cause.** With under three threads, all attempts but the first run as the heuristic `start repair`. `repair_start` (crates/solver/search/src/start_solution.rs) registered one for each start, even
if its first attempt had succeeded, and `register_heuristic` replaces the one of the same name. The earlier start then had no outcome, and kept its entry in `PendingStarts::kinds`.
Only a further worker would get it. Jobs with levels offer all starts again at each level.

**Fix.** The one heuristic of that name holds all pending repairs, and runs their attempts in round-robin order. A new start adds its repair to them.

**Cost.** Pending repairs share the work that one had.

**Test.** `test_later_start_ends_repair_of_earlier_start`. Without the fix it failed in 4 of 6 runs: it passes if the worker happens to load the second start first.
