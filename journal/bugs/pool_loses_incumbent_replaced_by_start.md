# A better start removed the best solution of the search from the pool

**Found by** the planner tester.

**How it showed.** The pool `[13, 14, 16]` became `[0, 14, 16]` after `resume --start`.

**Cause.** The leader pools the incumbent before it commits a worker's solution. A start is committed inside the ledger, which overwrote the incumbent.

**Fix.** The ledger moves the incumbent that a start replaces to the pool. A local restart and a successor with the same model continue the pool.

**Test.** `test_pool_loses_incumbent_replaced_by_start.py`.

**Cost.** A rule of cluster version 5.
