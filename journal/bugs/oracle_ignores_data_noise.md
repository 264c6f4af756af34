# The oracle of the tolerance rule ignored computed numbers

**Found by** a developer's long run of `tolerance_rule`, at seed 209542.

**How it showed.** Every variant returned -35.44, and the oracle expected the exact optimum -20.04.

**Cause.** The oracle was wrong. Two rows differ only in the coefficients 2999.999999997 and 3000. The [guarantees](../../docs/user/guarantees.md#tolerances) let a fraction with 12 or more digits
keep a violation of 1e-11 of its term, here 4.2e-8, and the solution uses 4.2e-9. The oracle did not have that rule.

**Fix.** The lowest accepted objective comes from `complete_with_data_noise`. It equals the exact one for a model without such a fraction. The checks of the bound and of the highest objective are unchanged.

**Test.** `rows_dependent_up_to_data_noise_stay_dependent`.
