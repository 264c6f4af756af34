# One inexact reduction left a whole count unreduced

**Found by** the fixer of the answers, from the cost that [an earlier fix](count_trusts_widened_row.md) had recorded.

**How it showed.** 60 equations `on + off = 1` stand beside one row with long coefficients in which presolve fixes or substitutes a column. Version 0.3.0 substitutes the pairs and
counts 6e19 points at once. After that fix the job enumerated them, about 5 million a second, so it never ended.

**Cause.** Presolve made the inexact reduction, noticed it at its end, and discarded all reductions.

**Fix.** For a count, [the limit on the error of a reduction](connected_epoch_leaf_repeats_search.md) is 0, so only the inexact reduction is skipped. The test at the end remains as a safeguard.

**Test.** `test_inexact_presolve_leaves_count_unreduced`.
