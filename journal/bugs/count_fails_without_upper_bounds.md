# `--count` failed on a bounded polygon without column bounds

**Found by** the answers tester. `x - y <= 2`, `2 y - x <= 5` ended as `failed`, with a message about crashed workers. `x - y <= 2` alone never ended.

**Cause.** The counting engine propagates single rows, so it could not refute `x >= 2^k`.

**Fix.** Each infinite bound that propagation leaves is replaced by the exact optimum of the LP, with the cutoff and widened by the tolerance.
If that LP has a ray, the first feasible point proves an infinite count, and the job fails with "the solution count exceeds 2^128 - 2".

**Tests.** `test_count_fails_without_upper_bounds.py`, `count_derives_the_bounds_that_several_rows_imply`, `count_along_a_ray_overflows`.

**Cost.** Up to two exact LPs for each column without bounds.
