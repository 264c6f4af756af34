# A level switch replaced a plan with continuous variables by a worse one

**Found by** the leads tester.

**How it showed.** A job with `--relax-rows` and a start of 354,521 published 1,391,466 after its switch.

**Cause.** The switch completed the plan with a stop request that was always set. With rounding errors in a row that gave up, so the level began without an incumbent, and published the first solution of a worker.

**Fix.** The completion gets a tenth of the job's remaining time, and at most 10 s. If it has no result, the plan itself becomes the incumbent, and a worker still completes it. A start is completed only if it beats the best plan so far.

**Not chosen.** Always taking the plan as it is. The limit of the next level relies on a confirmed objective.

**Cost.** No search runs during that completion.

**Tests.** `test_level_switch_replaces_plan_with_continuous_variables`.
