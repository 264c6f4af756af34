# Rounded fixings erased a real shortage

**Found by** the numbers tester, as a regression of the [fix for rounded fixings and penalty columns](negative_penalty_columns_improve_objective.md).

**How it showed.** A capacity of 500, stated as `flow <= 5000 share` and `share <= 0.1 open`, met a demand of 500.003 without a charge if three unrelated shares were fixed at 0.333333. The optimum was 600.003 instead of 630.

**Cause.** `solve_without_small_charges` removed every charge that the tolerance of any row could replace, also that of a row with only short numbers.

**Fix.** It now needs a point without those charges that violates only rows and bounds with long numbers, or rounded fixings (`is_feasible_up_to_rounding`).

**Limit.** A component that has both a small real charge and charges from rounding keeps all those above 1e-6.

**Test.** `test_rounded_fixing_erases_real_shortage`. **Cost.** One more LP for such a component (not measured).
