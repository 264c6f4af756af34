# The upgrade keeps results that a rounded objective constant made wrong

**Found by** the levels tester.

**How it showed.** Two jobs of 0.3.0 kept their answers, without a warning:

| Model | Kept | New job |
|---|---|---|
| `604.9 t` at a fixed time in epoch milliseconds, with `--cutoff` at the optimum | `cutoff` | `optimal` at -0.1 |
| `13.7 time` at 9e11, with `--change-penalty 7` | `optimal` at 48.0991 | 48.1 |

The second is 1.7e-6 off at epoch seconds. Both are cases of `tests/numerics` that a new job passes.

**Promise.** A15 and A3. The wrong answers are those of 0.3.0, and the check of stored jobs is to withdraw them.

**Cause.** `may_have_hidden_rounding_error` tests large objective terms only for a count, or for continuous columns of a solution.
`may_have_rounded_penalty` assumes that the error of a folded cost is below the optimality tolerance, but the start value multiplies it.

**Fix.** The test for large objective terms also applies to a cutoff that no solution meets, and the test for cancelling terms includes integer columns with fractional costs.
`may_have_rounded_penalty` multiplies each cost by its reference or solution value, and compares the rounding error of that sum with the optimality tolerance.
Both are bounds, so some jobs with such numbers lose a correct result.

**Test.** `test_upgrade_keeps_result_of_rounded_constant`.
