# `compare` called an unbounded job `unproven`

**Found by** the leads tester.

**How it showed.** Against the maximum 10,000,000, an unbounded scenario was `unproven`, with a difference of about -9,000,000.

**Cause.** Only `optimal` and `infeasible` counted as proofs, so the job's arbitrary point stood for its optimum. A count of 0 was not taken as a proof either.

**Fix.** An unbounded job has the optimum minus infinity from its current level on, and no `difference`. A count of 0 is infeasible, or has its cutoff as its bound.

**Cost.** None.

**Test.** `test_compare_calls_unbounded_job_unproven.py`.
