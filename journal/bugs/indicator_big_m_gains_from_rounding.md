# The big-M of an indicator rounded its side

**Found by** the core tester. 6533434 has the bug too.

**How it showed.** With `order = 1 -> b - a >= 4.716666666666667` and upper bounds of 2e9, a schedule was `optimal` at 83.33127 instead of 83.33333.
Its solution violated the indicator by 4.1e-7, and beat the true optimal plan, which costs 83.332.

**Cause.** The linear row of an indicator on the value 1 had the side `side + M`. That sum drops the last digits of the side, and the verifier also allows the
rounding error of a large side. The completion of a solution saw only that row. A coefficient of the indicator's own variable lost its digits in the same way.

**Fix.** If the sum would lose digits, the big-M multiplies a new binary, the complement of the indicator's variable. That column is 0 where the indicator applies,
so the row has the user's numbers. It is stored as the existing `Definition::Decrease`, which needs no new format.

| Random schedules, against dynamic programming | Wrong optima before | After |
|---|---|---|
| 200 with 5 jobs | 67 | 0 |
| 120 with 8 jobs | 46 | 0 |

One schedule with 8 jobs reached its limit of 8 s before the fix, and another after it. The second stalls for some seeds in both versions.

**Cost.** One column and one row before presolve for each such indicator. A stored job keeps its linear form. A local solve of 6533434 resumes, but one of an unreleased commit is refused as a different model.

**Test.** `test_indicator_big_m_gains_from_rounding`.
