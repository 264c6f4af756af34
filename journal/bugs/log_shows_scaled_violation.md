# The log printed a fractional violation 1,024 times too large

**Found by** the review tester.

**How it showed.** `log` showed `objective 2816` for a violation of 2.75.

**Cause.** The log converted only the sign of a value, and the status also divided by the level's scale.

**Fix.** `LevelSummary::convert_value` converts for the status, the log and the audit export.

**Cost.** None.

**Test.** `test_log_shows_scaled_violation`.
