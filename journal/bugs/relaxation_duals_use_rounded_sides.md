# `duals --relaxation` solved a model with rounded sides

**Found by** the planner tester.

**How it showed.** `7.5 own_a + 7.5 own_b <= 41.666666666666664` had the side 37.5 in the relaxation, whose optimum was 2,000 instead of 1,888.89.

**Cause.** A job stores its model after `round_integer_rows`, which is valid only for integer points. The canonical model also rounds such a bound of an integer variable.

**Fix.** The blob lists the sides and bounds before that rounding, and [the program of duals](duals_omit_penalty_of_integer_row.md) restores them.

**Wrong guess.** The stored literal sides do not suffice. They list only rows with an allowance, and a row with integer coefficients has none.

**Cost.** None.

**Test.** `test_relaxation_duals_use_rounded_sides.py`, and `test_duals_match_finite_differences.py`.
