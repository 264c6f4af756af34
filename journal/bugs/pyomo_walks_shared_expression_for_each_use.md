# The Pyomo plugin walks a named expression once for each use

**Found by** the tester of the service and client fixes.

**How it showed.** With 52 named expressions `balance[week] = previous + 0.01 * previous + deposit[week]`, `solve` never starts the solver: its walk has 2^52 steps.
One expression of 3,000 mutable parameters in 3,000 rows takes 37 s of processor time instead of 0.1. Both are new with commit c00670a2, so 0.3.0 solves them.

**Promise.** Y10: the plugin solves Pyomo's linear models.

**Cause.** `iterate_used_variables` in `pyomo_fixings.py` calls `identify_variables` for each row without a `named_expression_cache`. Pyomo's writer expands each named expression once.
`pyomo_sides.py` has the same calls, but only for a row whose side has over three decimal places.

**Fix.** `iterate_variables` expands each named expression once for the whole model.

**Test.** `test_pyomo_walks_shared_expression_for_each_use`.
