# A start that arrived during a level switch was accepted and lost

**Found by** the history tester.

**How it showed.** `update --start` with a plan of cost 0 was `accepted`, and the job ended at 17, in 20 of 20 jobs.

**Cause.** The leader checked the start against the first level, and the switch had already listed the starts. At its commit the start tied the first level, and was dropped.

**Fix.** The ledger compares a start with every level that has begun ([plan order](../decisions/plan-order.md)). A switch is ignored, and prepared again, if the plan or the starts have changed since its read.

**Tests.** `test_level_switch_drops_accepted_start`; `published_plan_is_the_best_of_all_offers_in_any_order_of_commands`.
