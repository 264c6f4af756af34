# The upgrade replaces an acknowledged plan by that of the first level (open)

**Found by** the levels tester.

**How it showed.** A running job of 0.3.0 with an `AbsTol` had reported the cost -983. After the upgrade, it stopped at its time limit and wrote a plan that costs 12397 to `--solution`.
In a rolling upgrade of three replicas, the plan of a queued job went from 4005 to 15839 while it waited. The plan returns once the last level begins again.

**Promise.** P2. Version 0.3.0 keeps the plan at the same restart. [upgraded-jobs.md](upgraded-jobs.md) accepts this as a cost, but no page for users states it.

**Cause.** `restart_search` discards the limits, so the published plan, which has used the tolerance, loses against the first level's incumbent.

**Test.** `test_upgrade_replaces_plan_within_tolerance`, which is expected to fail.
