# One `pool` request aborted two coordinators

**Found by** the history tester.

**How it showed.** A pool of solutions of 40 MB aborted the leader under `ulimit -d` of 1 GiB, and the retry the next one.

**Cause.** `pool` held every point and text without a reservation.

**Fix.** It reserves each solution that it adds, from [the one budget](duals_request_aborts_coordinators.md).

**Cost.** Such a pool is refused as `too_large`.

**Test.** `test_pool_request_aborts_coordinators.py`.
