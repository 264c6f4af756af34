# The upgrade replaced an acknowledged plan by that of the first level

**Found by** the levels tester.

**How it showed.** A running job of 0.3.0 with an `AbsTol` had reported the cost -983. After the upgrade, it stopped at its time limit and wrote a plan that costs 12397 to `--solution`.
In a rolling upgrade of three replicas, the plan of a queued job went from 4005 to 15839 while it waited. The plan returned once the last level began again.

**Promise.** P2. Version 0.3.0 keeps the plan at the same restart.

**Cause.** `restart_search` discarded the limits, so the published plan, which has used the tolerance, lost against the first level's incumbent.

**Same mistake.** The successor of a retired job, and the restart of a local solve that has lost a blob, also began with the first level's plan. Stopped at once, a successor wrote a plan of 1,450 in place of 550.

**Fix.** The leader derives the model and the first incumbent of each level that had one, against the record that the ledger predicts. The entry of the restart or the submit commits those switches with the starts, and returns to
the first level. That is the state of any job that returns to an unproven level. A plan that exceeds a new limit is completed under it.

**What lost,** by reading. Keeping the earlier limits, or widening the new ones for the plan, would keep the wrong answers for which the job restarts.

**Cost.** The restart builds one model for each such level, and completes each plan for up to 10 s. Its first level gets no guide unless it improves. `NewJob` has a field of cluster version 5.
A plan that was cheaper only through a wrong limit of 0.3.0 still becomes more expensive.

**Test.** `test_upgrade_replaces_plan_within_tolerance`, and the two of `test_successor_replaces_plan_within_tolerance.py`.
