# A complete fixing beside a total of 1e9 was infeasible

**Found by** the numbers tester. 6533434 does not have the bug.

**How it showed.** `base + 0.3333333333333333 amount - total = 0` with `amount` fixed at 63.000001 and a total of 9.7e8 has a violation of 3.3e-7.
`check` accepted the values, and `--fix` ended `infeasible`.

**Cause.** Rounding error explains that violation, so the point meets the strict rule, which stays in force. For the same reason, `submit_fixed_solution` left the point to the search, which excluded it.

**Fix.** With a strict inequality, the root submits the verified fixed point if it has any violation.
Doing so in every model kept `test_large_fixings_need_no_rational_proof` from reaching the residual LP that it checks.

**Test.** `test_complete_fix_with_margin_and_large_total_is_infeasible`.
