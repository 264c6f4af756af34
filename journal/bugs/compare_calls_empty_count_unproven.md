# `compare` called a count of 0 `unproven`

**Found by** the history tester.

**How it showed.** An infeasible model with `--count` was `unproven` against an optimum.

**Cause.** See [the unbounded job](compare_calls_unbounded_job_unproven.md).

**Fix.** The same.

**Cost.** None.

**Test.** `test_compare_calls_unbounded_job_unproven.py`.
