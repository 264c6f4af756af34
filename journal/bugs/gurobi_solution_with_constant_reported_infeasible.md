# `check` refused Gurobi's solution of a model with a constant

**Found by** the clients tester.

**How it showed.** `check` of Gurobi's LP and solution files reported the column `Constant` below its bound, and a wrong objective.

**Cause.** That solution file omits the column. A start gave an omitted fixed column its only value, and `check` took it as 0.

**Fix.** Both call `assign_fixed_columns`.

**Test.** `test_gurobi_solution_with_constant_reported_infeasible.py`.
