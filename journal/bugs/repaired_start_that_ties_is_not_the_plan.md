# A repaired start that ties the current level was not the plan

**Found by** the fix of the [plan order](../decisions/plan-order.md). A partial start that tied the first level and cost 400 was `repaired`. After `cancel`, the plan was still the one that costs 1,900.

**Cause.** Three filters compare only the objective of the current level: the search's incumbent, the worker's candidate, and the leader's intake of offers. The tie never reached the ledger.

**Fix.** In a job with levels, the outcome of a start carries the solution of its repair. The leader commits that solution through the plan order, and only then the outcome, so a fault in between leaves the start pending.
A repair whose first solution is worse than the incumbent reports at the end of that attempt, because a later solution of it can tie.

**What lost.** Passing ties through the three filters would need an acknowledgement of its own, since each of them drops an offer once an equal objective is committed. It lost by reading.

**Cost.** Two optional fields of protocol version 5. A repaired start that improves the level is sent and verified twice.

**Test.** `test_repaired_start_that_ties_is_not_the_plan`.
