# `duals` gave 0 for a violated relaxed row of integer variables

**Found by** the planner tester.

**How it showed.** With `--relax-rows power=100`, the violated row `loco >= 3` had no dual. In a week of 9,296 variables, none of 144 violated rows had one.

**Cause.** `duals` fixed or relaxed the job's linear model. That model is equivalent to the user's only at integer points and for the given sides: its slack
columns are integer and bounded by the side, its sides are rounded, and its big-M coefficients follow from other rows. Five bugs had this cause.

**Fix.** `stated_model.rs` restores the user's canonical model, and `dual_program.rs` builds a separate program from it. Each finite side of a relaxed row gets a
continuous, unbounded slack, also a side that no point violates. The model blob has a further optional list with what the linear model lacks: unrounded sides and bounds,
and the logical constraints. An earlier version ignores that list, so it needs no cluster version.

**Rejected.** Only unfixing the penalty columns leaves the rounded sides and the big-M terms. Inferring the condition of an indicator from its linear row is ambiguous if the row has
another binary. A new variant of the mapping would stop an earlier worker in a rolling upgrade.

**Cost.** About 20 bytes in the blob for each rounded row and 30 for each indicator, so such a model has another hash than in 0.3.0. A job of 0.3.0 has no such list. Its penalties are
right now, but it keeps the big-M forms, and the rounded side of a row that has only integer coefficients.

**Test.** `test_duals_omit_penalty_of_integer_row.py`, and `test_duals_match_finite_differences.py`. On 0.3.0, 18 of its 40 models fail.
