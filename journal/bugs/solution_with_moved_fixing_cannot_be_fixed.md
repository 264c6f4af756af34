# The solution of a job that has moved a fixed value could not be fixed again

**Found by** the tester of the solver fixes, from the code of the [last fix](own_solution_with_short_value_cannot_be_fixed.md).

**How it showed.** With the row `3 share = 1`, a job with the fixing `share 0.333333` is `optimal`, and writes `share 0.3333330002999997`. `check` accepts that file.
With `--fix` of it, the job is `infeasible`. The file omits one variable that is 0.

**Promise.** docs/user/guarantees.md, Fixed values: a job's own solution file can be fixed again. Version 0.3.0 has the bug too.

**Cause.** The rounded fixing gives its rows an allowance of up to 9.99e-7, which the solution uses. After its move the value is long, so as a fixing it gives only 1e-8.
The writer lists the zeros of a point that misses a side, but counted only a violation within the rounding error, and this one is larger.

**Fix.** `misses_side_by_rounding` counts a violation of up to the largest allowance more. The file then lists every variable, and `check` judges it.

**Test.** `test_solution_with_moved_fixing_cannot_be_fixed`.
