# A level that sums to 0 put the leader into an endless loop

**Found by** the review tester.

**How it showed.** With the level `56.64 crew + 37.83 fuel - 94.47 trip`, the job never reached its next level, and a thread of the leader stayed busy after `delete`.

**Cause.** A loop raised the limit by one ulp until it reached the exact activity. It began at a tiny negative number, about 2^62 steps below 0, because `compute_activity` is accurate relative to its terms and not to its result.

**Fix.** `compute_activity_ceiling` rounds the exact decimal activity upward once. The comment of `compute_activity` states its real error.

**Cost.** None.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`.
