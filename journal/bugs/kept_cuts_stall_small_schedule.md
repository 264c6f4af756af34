# Kept cuts slowed a small schedule

**Found by** the numbers tester, as a regression of the fix of `relaxed_lot_sizing_keeps_root_bound`.

**How it showed.** With `--relax-rows '*'`, a schedule with 6 binaries took 221,083 nodes instead of 5. Its answer was right.

**Cause** (from the log). The root now kept its cuts, and then started the dense engine.

**Fix.** None of its own. The test has passed since the fix of `wide_integer_slack_stalls_dense_engine`, which leaves such models to the general engine.

**Test.** The test of this name.
