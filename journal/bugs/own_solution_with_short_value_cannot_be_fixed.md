# A job's own solution could not be fixed again if no allowance covered its rounding error

**Found by** the tester of the solver fixes, who fixed the solutions of 917 seeded models again.

**How it showed.** The row `1.6666666666666667e-05 milliseconds + rest_minutes <= 2` converts milliseconds to minutes. The optimum is `milliseconds 120000.0006`, which uses the row's allowance of 1e-8.
With `--fix` of that solution file, the job was `infeasible`. The fixer then solved and fixed 1,500 seeds from 1,000,000 on, once plain and once with an option. Of 2,789 round trips, 88 were `infeasible` or worse, in three groups:

| Group | Why the fixed values miss a side |
|---|---|
| Short values, above all in epoch milliseconds | Only a rounded or long fixed value gives its rows the rounding error. 120000.0006 stands for 120000.0005999999976, and no number of 1.7e12 has over 4 places. |
| Terms from about 1e9 on, as in a cash flow | The rounding error exceeds the largest allowance, 1e-6. |
| `--feasibility-tolerance 1e-6` | The row has that allowance already, so it gets no rounding error. |

**Promise.** docs/user/guarantees.md, Fixed values: a job's own solution can be fixed again. Version 0.3.0 has the bug too.

**Cause.** A solution may miss a side by its rounding error, but fixed values are exact data. The file omits the zeros, so they stay free, and the job rightly finds that the row needs one of them to be positive, or negative.

**Fix.** The canonical model stays. It has a rule that needs no allowance: a file that lists every variable is judged by `check`, which accepts each solution. So the writer applies the table to the nonzero values
(`build_fixed_problem`), and lists the zeros too if the point then misses a side. In Python, `values` still has only the nonzero variables, and keeps the names of those zeros for `fix`.

With a violated relaxed row, `check` refuses the point, and presolve refuted it by its rounding error in another row: 298 of 1,875 round trips. A point at which every variable is fixed now satisfies
each hard row that the acceptance test lets it miss. That decides only models that are infeasible by less than a rounding error, for which the guarantees allow both answers.

| Attempt | Result |
|---|---|
| Give a side with an allowance the rounding error of each fractional fixed value | It passed the first test, but adds a case to the table of allowances, which is frozen |
| Publish a neighbouring number that is feasible or prints long | Not built. No binary64 number satisfies `3 x = 1e12`, and none of that size prints long |
| Count a relaxed row that is charged for less than its rounding error as missed | `check` then forgave the violation, and the objective fell by up to 1 |

**Result.** Of 3,699 round trips on new seeds, none was `infeasible`, and 180 files listed their zeros. Differences remain only in the charge of a relaxed row, as the table states it: a violation below 1e-6 can be forgiven,
which without a penalty can select another plan, and two charges at epoch milliseconds rose by their rounding error.

**Cost.** Such a file is longer, and as `--fix` it also fixes its zeros. Writing a solution with a nonzero continuous value takes one more pass over the model.

**Tests.** `test_own_solution_with_short_value_cannot_be_fixed` and `test_own_values_cannot_be_fixed.py`.
