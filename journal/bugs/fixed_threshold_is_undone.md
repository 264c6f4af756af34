# A strict threshold that `--fix` supplied was undone

**Found by** the numbers tester, as a regression of the [fix for fixed margins](fix_of_checked_highs_solution_is_infeasible.md).

**How it showed.** With `share >= limit`, `share <= 0.15 + open` and `limit` fixed at 0.150001, the optimum was 0.15 instead of 100.15.

**Cause.** A job ignored margins whenever only its fixings had one.

**Fix.** It does so only if the fixings, with 0 or the nearest bound for the other variables, pass the verifier.

**Cost.** A partial fixing with a value such as 1.500001 has the strict rule again, so it is `infeasible` if it needs the tolerance. The data do not tell that value from a threshold.

**Test.** `test_fixed_threshold_is_undone`.
