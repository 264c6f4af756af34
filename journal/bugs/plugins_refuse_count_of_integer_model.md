# `count` refused fixed continuous columns

**Found by** the clients tester.

**How it showed.** "count needs a pure integer model, but variable ONE_VAR_CONSTANT is continuous", for a Pyomo objective with a constant.
PuLP's `__dummy`, in a problem without an objective, did the same.

**Cause.** The check refused every continuous column, and ran before `--fix`.

**Fix.** It runs after the fixings, and allows a column with equal bounds.

**Tests.** The one of `tests/regressions` with this name, and `test_count_with_a_fixed_continuous_variable`.
