# The pool of a successor kept the wrong solutions of its retired job

**Found by** the second operator tester.

**How it showed.** The upgrade retired a job of 0.3.0 with `--pool-size` and a penalty on epoch milliseconds. Its successor was `optimal` at 298879.95, with the bound 298879.9497.
`pool` listed a second solution at 298879.9028, which is below that bound. Its exact objective is 298880.02.

**Promise.** A4 and A31. Version 0.3.0 computed that value, which the upgrade is to withdraw; [the fix](successor_keeps_wrong_solution.md) covers only the incumbent.

**Cause.** `complete_successor` sets `pool_source` also if `is_exact` is false, and `copy_pool` takes each solution with its stored objective. By the code, `restart_search` keeps the pool in the same way.

**Fix.** For a successor of a job of an earlier version, and for a restart, the leader checks each pooled solution like a start, and the new pool has the completions.
One that now beats the incumbent becomes a start.

**Cost.** Up to 100 completions, for at most 60 s in all. A solution without a completion by then leaves the pool. `NewJob` has a field of cluster version 5.

**Test.** `test_successor_pool_keeps_wrong_solutions`.
