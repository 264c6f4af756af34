# A cheaper start that tied the first level was not kept

**Found by** the planner tester.

**How it showed.** `update --start` with the cost 400 was `accepted`, and the job kept its plan of 1,900.

**Cause.** A start was compared only with the levels that had begun.

**Fix.** The later levels break the tie, and the start replaces the values of the incumbent ([plan order](../decisions/plan-order.md)).

**Tests.** `test_accepted_start_is_not_kept_before_its_level`.
