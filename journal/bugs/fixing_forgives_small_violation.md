# Fixing a job's own solution forgave a violation below 1e-6

**Found by** the round trips of [another fix](own_solution_with_short_value_cannot_be_fixed.md). The reader of the documents noticed that the guarantees had been narrowed to match, so their sentence is restored.

**How it showed.** With `x >= 1` relaxed at 1,000,000 and `3000000 x <= 2999999`, the optimum is 1.333333. With `--fix` of that solution, it is 0.9999997.

**Cause.** The long fixed value gives the relaxed row an allowance that covers the violation, so the file does not count as a violating solution (docs/user/guarantees.md, Relaxed rows).

**Attempt.** Counting such a row as missed made the file list its zeros. `check` then forgave the violation, and the objective still fell.

**Wrong guess.** That the file's objective has the charge, and so tells it from another solver's rounded solution. It is the true cost. With `x <= 0.9999997`, both files have the same bytes, so no rule on the values can tell them apart.

**Fix.** If a violation is within the tolerance of `check`, the first line of the file states the number of violated rows, in a comment that earlier versions and Python clients skip.
Such a file is a violating solution if it misses no more rows than that, and `check` then forgives none of them. The table of allowances is unchanged. Three more discounts had the same effect:

| Discount | Fix |
|---|---|
| A relaxed row with only fixed variables let their values move toward it: 501.9 instead of 502 | The values of a violating solution move only if a hard row needs it |
| The cost level spends the violation level's tolerance on a satisfied row. That miss of 3e-10 is not reported, and made the file no violating solution | It is counted, and the file states the count |
| Python's `fix=result.values` sent the objective 0, so it was never a violating solution | `values` keeps the first line of its file, also in PuLP and Pyomo |

**Rejected.** A comment without the count: a job whose own rounded fixings met a row through their allowance would be charged for it when its solution is fixed again.
A comment line of its own: the Python client of 0.3.0 would read it as a variable.

**Measured.** Of 1,500 generated models with violations from 1e-8 on, 287 changed their objective or violation in one of two successive round trips, and now 15 do.
Those differ by the penalty times the rounding of a binary64 value, at most 7e-5 for a penalty of 1e6, as before.

**Cost.** A script that splits the first line into exactly two words fails for such a file.

**Tests.** `test_fixing_forgives_small_violation.py`.
