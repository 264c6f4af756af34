# A start that improved a large integral level by 1 counted as a tie

**Found by** the leads tester.

**How it showed.** A start of 4,000,000,003 left the first level at 4,000,000,004.

**Cause.** The leader used the relative optimality tolerance, which an integral level does not have, and went on to the next level.

**Fix.** The leader goes on only after a tie within rounding errors. The ledger then decides by the level's own `CutoffRule` ([plan order](../decisions/plan-order.md)).

**Tests.** `test_start_that_improves_large_level_counts_as_tie`.
