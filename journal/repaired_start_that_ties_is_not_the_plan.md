# A repaired start that ties the current level is not the plan (open)

**Found by** the fix of the [plan order](plan-order.md). A partial start that ties the first level and costs 400 is `repaired`. After `cancel`, the plan is still the one that costs 1,900.

**Cause.** Not traced. The same start with all values becomes the plan at once, so the tie is lost between the worker's repair and the ledger.

**Test.** `test_repaired_start_that_ties_is_not_the_plan`, which is expected to fail.
