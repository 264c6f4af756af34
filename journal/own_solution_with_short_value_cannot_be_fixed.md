# A job's own solution cannot be fixed again if its value looks short (open)

**Found by** the tester of the solver fixes, who fixed the solutions of 917 seeded models again.

**How it showed.** The row `1.6666666666666667e-05 milliseconds + rest_minutes <= 2` converts milliseconds to minutes. The optimum is `milliseconds 120000.0006`, which uses the row's allowance of 1e-8.
With `--fix` of that solution file, the job is `infeasible`. So are models with the coefficients 1/6000 and 1/12000.

**Promise.** docs/guarantees.md, Fixed values: a job's own solution can be fixed again. Version 0.3.0 has the bug too.

**Cause.** The exact optimum is 120000.0005999999976, whose nearest binary64 number prints with four places. Only a rounded or long fixed value gives its rows the rounding error of the fixed terms
(crates/model/src/allowances/rule.rs), and this one counts as neither. It misses the canonical side by 4e-17, and cannot move, since the row has a variable that the file omits as 0.
The oracle follows the same rule, so the rule is too narrow, not its implementation.

Nine other seeds got a higher objective when fixed. The three examined have times in epoch milliseconds and margins of 1e-4, which the solution misses within its rounding error. Their fixed values are short too.

**Attempt.** A side that has an allowance also got the rounding error of each fractional value of `--fix`, in `widen_row` and in the oracle. The value did not count as long,
[which would amplify it](short_fixing_is_amplified.md). This test passed, and so did the numerical tests. The change was withdrawn because it adds a case to the table of allowances, which is frozen for this release.
It leaves a side without an allowance exact, and was not tried on the nine seeds.

**Test.** `test_own_solution_with_short_value_cannot_be_fixed`.
