# The bound of a large model was capped at 100 times its LP bound

**Found by** the tasks tester. A model of 24,000 rows with the LP bound 0 and the optimum 40,000 had the bound 1,000 after 50 s.

**Cause.** The first-order cuts assume an objective limit, which bounds their rounding error. It was set once, from the first bound.
It capped that root and the window tree, and kept the simplex root waiting for cuts that it could never use.

**Fix.** Once the rounds have stalled or the job's bound has reached the limit, and the incumbent lies above it, the rounds start
again without their cuts, under a limit above the incumbent. That happens at most once. The window tree moves to such a root even
if its bound is no higher. The simplex root no longer waits in this state (`replaced_worker_never_searches.md`).

**Not chosen.** Raising the limit as soon as an incumbent exceeds it. First solutions with penalties often do, and are improved
within seconds, so good cuts would be dropped.

**Tests.** `test_large_model_bound_capped.py`, which is now `optimal` after 3.3 s, and
`bound_passes_the_first_objective_limit_once_there_is_an_incumbent`.

**Cost.** Such a job repeats its rounds of cuts once.
