# Negative penalty columns improved the objective

**Found by** the core tester, as a regression since 6533434.

**How it showed.** With `--relax-rows`, a feasible maximization was `optimal` at 420271.11231, above its maximum of 420271.07209. Its penalty columns had values of -1.8e-12.

**Cause.** The correction of a large component leaves the primal tolerance of its LP, and a penalty of 1e10 makes that a gain. `remove_noise_gain` found the nearest point
without violations, but discarded it, because it accepted only a negligible loss of objective.

**Fix.** That point may now lose what the columns gain beyond their bounds. It replaces any inaccurate correction of a component, so starts get it too.
A larger loss still means that rows are dependent up to their noise. Clamping the columns alone would break a row that sums the costs.

With the first version of this fix, of 300 random models with every row relaxed, 28 optima rose, by up to 7.4.

**Test.** `test_negative_penalty_columns_improve_objective.py`.

**A regression**, found by the numbers tester (`test_relax_rows_charges_rounding_noise`, `test_soft_balance_rows_fail_job`). The first version allowed the loss of any violation
at the largest cost. The noise of rows with 12 digits then moved into penalty columns, and an optimum rose by 5%.

**Still open** (`test_rounded_fixings_raise_penalized_optimum`). Two models with penalty columns and rounded fixings end 1.2% and 0.01% above the optima of fb3ac4f.
The narrower allowance did not change them. The cause was not traced.
