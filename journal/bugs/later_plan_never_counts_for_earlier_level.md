# The violation of the plan could rise again

**Found by** a review of the documents, which admitted it against P2.

**How it showed.** A plan of the level `cost` could have less violation than the unproven first level. The next cheaper plan could raise it again, and a return to the first level could lose it.

**Cause.** A worker's solution counted only for the level that it searched.

**Fix.** It counts for the first level that it improves by more than the optimality tolerance ([plan order](../decisions/plan-order.md)). The later levels begin again from that plan, under the tighter limit.

**Unchanged.** The fields of the later levels are `null` until they begin again, since their bounds rested on the old limit. `plan_objective` has the plan's values meanwhile. A plan from before the last level can be worse than `--cutoff`.

**Tests.** `test_later_plan_never_counts_for_earlier_level`.
