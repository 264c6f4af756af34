# Models and starts that the Python package changed or misreported

All were found by the history tester. Each has a test of its name in `tests/regressions`.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| `pyomo_kernel_solution_not_loaded` | A `pyomo.kernel` model was `optimal`, and kept its earlier values | Its components have other types, so the plugin saw no variable or row | It maps those types, and loads the solution through the kernel's method. Warm starts, sets and `relax_rows` had the same fault |
| `pulp_other_category_becomes_integer` | `cat="continuous"` gave 3 instead of 2.5 | Every category but `Continuous` was integer | Only `Integer` and `Binary` are, as in PuLP |
| `pyomo_fixed_continuous_row_loses_tolerance` | `Var.fix` of the job's own optimum was `infeasible` | The writer moves fixed terms to the side. The rest is an empty or all-integer row, which has no tolerance | The side of such a row becomes an integer that is within 9e-7, plus the rounding error of the fixed terms. A fixed integer within 1e-5 of an integer is rounded |
| `pyomo_constant_column_rejects_start` | A feasible plan needed a repair once the objective had a constant | The start omits zeros, so it set the new `ONE_VAR_CONSTANT` to 0 | A fixed continuous column that shares no row takes its value |
| `cluster_solve_hides_warnings` | An unknown name in `fix` printed nothing on a cluster | Warnings went only to the log | Without a log they go to stderr, as in a local solve |

`deadline` also raised `TypeError` for a `pandas.Timestamp`. It is now converted to a plain `datetime` (`test_deadline_may_be_a_subclass_of_datetime`).

Of 300 random models that were solved again with their optimum fixed, 55 had a wrong result before, and none after.

**Not a bug.** PuLP 4 reports a cutoff as `GapLimit`. Its documentation and its Gurobi plugin define that status so.

**Failed attempt.** The first fix kept a fixed continuous variable in its rows, as a column with equal bounds. The numbers tester found that the solver then
moved it by 1e-7, which a coefficient of 1e9 turned into a violation of 100 (`pyomo_solution_moves_fixed_variable`, a regression with a test of that name).

The second fix counted exact terms towards the rounding error, so it removed a margin beside an epoch time, and its recursion failed on a deep expression.
The limits tester found both (`pyomo_rounded_side_removes_margin`). Multiples of 1/8 now count as exact, and the walk uses a stack.

**Cost.** One more pass over the text of the model. Not measured.
