# The range of `compare` excluded the true difference under an unproven level

**Found by** the history tester.

**How it showed.** Two jobs of one model had `min_difference` = `max_difference` = -100.

**Cause.** The objective and the bound of the last level hold only at the values of the earlier ones, which one job had not proven.

**Fix.** Both fields are `null` unless all earlier levels of both jobs are proven.

**Cost.** None.

**Test.** `test_compare_range_excludes_true_difference.py`.
