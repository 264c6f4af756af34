# `--replace` missed the last plan of a guide

**Found by** the leads tester.

**How it showed.** In 7 of 110 replacements, the new job began with a more expensive plan than the last one of the stopped job.

**Cause.** A guide's plan was published outside the solution lock, and the ledger's own check compared only the level's objective, which that plan tied.

**Fix.** A guide's plan is published by the commit of its solution, under the lock. The submit also names the key of the plan that it has read, which covers the commits that take no lock. For a job of version 4, the separate entry now takes the lock.

**Tests.** `test_replace_misses_last_plan_of_guide`; `replacement_is_ignored_after_a_plan_with_the_same_objective`.
