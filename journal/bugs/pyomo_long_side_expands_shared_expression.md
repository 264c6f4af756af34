# A row with a long side still expands a named expression at each use

**Found by** the tester of the cost fixes, as a variant of [the walk over shared expressions](pyomo_walks_shared_expression_for_each_use.md).

**How it showed.** With 52 named expressions `balance[week] = previous + 0.01 * previous + deposit[week]` and an opening balance of 3, `solve` never starts the solver.
A target of `1000 / 3` has the same effect. With an opening balance of 0 and a target of 16, the model is solved at once. Version 0.3.0 has the bug too.

**Promise.** Y10: the plugin solves Pyomo's linear models.

**Cause.** `correct_side` in `pyomo_sides.py` runs for each side with over three decimal places. Its `compute_decimal_side` keeps no result for a named expression, so the walk has 2^52 steps.
`list_inexact_terms`, and its calls of `is_fixed` and `value`, keep none either.

**Fix.** One function, `fold_expression`, keeps the result of each named expression. It computes the side, and replaces `is_fixed` and `value` of an expression. `list_inexact_terms` expands a named expression once.

**Test.** `test_pyomo_long_side_expands_shared_expression`.
