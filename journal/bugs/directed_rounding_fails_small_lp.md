# Directed rounding failed a small LP

**Found by** the weekly tester. It is a regression of [the rounding toward a lower objective](rounded_exact_optimum_closes_leaf.md).

**How it showed.** An LP with 9 variables and event times of 9e9 ended as `failed`. Similar LPs with times of 9e10 or 9e11 stalled.

**Cause.** `Tableau::round_optimum` moved every column with a loss by one ulp. One new value had 15 digits, so it counted as that decimal number, which lay further
away. The verifier refused the point, and the leaf stayed open. In the LPs that stalled, the moves put the objective below the certified bound.

**Fix.** The moves with the smallest gain come first, and they stop once the loss is negligible. A move that violates a row is skipped.
Of 3,000 random LPs with times from 1e7 to 9e11, 1 failed and 15 stalled before. Now none fails and 4 stall, and no further bound passes its optimum.

**Tests.** `test_directed_rounding_fails_small_lp` and `test_directed_rounding_stops_at_exact_objective`.

**[Fixed later](../decisions/rounding-crosses-bound.md).** Those 4 have times of 9e10 or 9e11 (`test_rounded_optimum_below_bound_stalls_job`). In that test, the rounded optimum 51.49865 is below the certified bound 51.49898.
The coordinator refuses it, and the worker discards its search and repeats it. Before the directed rounding, that job ended as `optimal` with the bound 51.49971,
above its optimum 51.49967. The stalled job has a valid solution and a valid bound, so the directed rounding stays.
