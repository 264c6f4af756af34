# A guide replaced a plan by one with a worse second level

**Found by** the planner tester.

**How it showed.** With the levels shortage, changes and cost, a fetched plan with 0 changes became one with 1,000.

**Cause.** The guide follows the later level with the most costs, here the third. Each of its solutions replaced the plan on a tie of the first level.

**Fix.** The ledger offers each solution of a guide to the levels in the entry that commits it, and the later levels break the tie in their order ([plan order](../decisions/plan-order.md)).

**Cost.** The plans of a guide that follows the third level are published only if they do not worsen the second.

**Tests.** `test_guide_replaces_plan_with_worse_second_level`.
