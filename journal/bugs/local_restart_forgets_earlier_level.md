# A local restart for a smaller gap forgot the value of an earlier level

**Found by** the local tester.

**How it showed.** With `AbsTol=1` and a proven first level of 0, the second run wrote a plan with 2.

**Cause.** The ledger refused the smaller gap, so `solve` created a new job from the plan. That plan had used the tolerance, became the first level's incumbent, and got the tolerance again.

**Fix.** A job with levels takes any gap. If its last level has pruned with a larger one, only that level's tree and root state are discarded; its incumbent, bound and presolve result stay. So `gap_limit` is always resumable with levels. The restart of a failed job and the successor of a retired one, which are new jobs, get the incumbent of each earlier level as a start.

**Unchanged.** `--start-job` gives a new job one plan, like `--start`. That job has its own levels and tolerances.

**Tests.** `test_local_restart_forgets_earlier_level`; `lower_gap_repeats_only_the_last_level_and_keeps_its_bound`; `restarted_job_adds_no_tolerance_twice`.
