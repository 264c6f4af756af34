# The pool of a successor keeps the wrong solutions of its retired job (open)

**Found by** the second operator tester.

**How it showed.** The upgrade retired a job of 0.3.0 with `--pool-size` and a penalty on epoch milliseconds. Its successor was `optimal` at 298879.95, with the bound 298879.9497.
`pool` listed a second solution at 298879.9028, which is below that bound. Its exact objective is 298880.02.

**Promise.** A4 and A31. Version 0.3.0 computed that value, which the upgrade is to withdraw; [the fix](successor_keeps_wrong_solution.md) covers only the incumbent.

**Cause.** `complete_successor` sets `pool_source` also if `is_exact` is false, and `copy_pool` takes each solution with its stored objective. By the code, `restart_search` keeps the pool in the same way.

**Test.** `test_successor_pool_keeps_wrong_solutions`, which is expected to fail.
