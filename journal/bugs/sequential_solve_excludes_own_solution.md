# PuLP's `sequentialSolve` ended as `infeasible`

**Found by** the clients tester, as a lead.

**How it showed.** 10 of 600 seeds of the tester's random models ended as `infeasible` at a later objective. All had objectives from 6e9 on.

**Cause.** PuLP adds the row `objective <= value(objective)`, whose side is a binary sum. At that magnitude its rounding error exceeds every allowance, so the row excluded the solution that it came from.

**Fix.** The plugin recognizes PuLP's name of that row. If the current values violate it by at most 1e-12 of its terms, it writes their exact activity as the side, plus 1e-14 of the continuous terms.
None of 1,200 seeds then ended as `infeasible`.

**Rejected.** The same rule for every row would make a model depend on the values of an earlier solve.

**Cost.** None.

**Test.** `test_sequential_solve_excludes_own_solution.py`.
