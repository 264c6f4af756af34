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

## Rounded fixings

**How it showed** (`test_rounded_fixings_raise_penalized_optimum`). Two models with penalty columns and rounded fixings ended 1.2% and 0.01% above the optima of fb3ac4f.
Random ones ended up to 150 times above the objective of the unrounded plan, or at half of it.

**Cause.** The fixings leave no exactly feasible point, so the job takes the best point of least violation. That point pays penalty columns of 1e-8 at 1e9 to lower
the violation, and puts the rest into negative penalty columns, which gain.

**Fix** (`remove_fixing_charges`). In such a component, a penalty column below 1e-6 becomes 0 if its row can take the violation. Where a coefficient has amplified the
rounding, the least violation is first solved again without the small charges. A component with an exactly feasible point still pays its charges, since that is its exact optimum.

Of 3,000 random jobs with fixings, about half of them with penalty columns, 305 came closer to the objective of the unrounded plan. Five moved away from it, by at most 3e-5 of their objective.
A start changed the optimum of 71 before the fix, and of 19 after it.

**Still open** (`test_start_improves_optimum_of_rounded_fixings`). A bound can include the charges, and then prunes integer values whose completion would be better without them.
Pruning with the tolerance would cost 1e-6 times the penalty for each row, so that hardly any node would close (not built). In 8 of those 19 the start gives the worse optimum.

**Cost.** Up to two more LPs for such a component (not measured).
