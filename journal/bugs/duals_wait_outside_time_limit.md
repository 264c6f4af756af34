# `duals` waited for another request beyond its time limit

**Found by** the history tester.

**How it showed.** `duals --time-limit 1` of one variable took 28 s behind a large relaxation.

**Cause.** The time limit began after the wait for the leader's one permit.

**Fix.** A program of up to 20,000 nonzeros has its own permit. The wait counts toward the limit, and a request that gets no permit within it is refused.

**Cost.** Of several large requests at once, a later one can get estimates or a refusal.

**Test.** `test_duals_wait_outside_time_limit.py`.
