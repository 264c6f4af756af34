# The restart of an upgraded job published a worse plan than an accepted start

**Found by** the fault harness, in 1 of 8 runs of the scenario `upgrade` from 0.3.0 (seed 1321).

**How it showed.** An `update --start` committed after the rise of the cluster version, and before the restart of its job. The next 40 reads returned a plan that tied the first level, and was worse at the second.

**Promise.** P2, and that an accepted start is never lost.

**Cause.** Until its restart, a job has the rules of 0.3.0, which compare a start at the current level only. The restart offered only the incumbents of the levels under the new rules.
The start stayed stored, so the next level would have tried it, but a job that stopped earlier returned the worse plan.

**Wrong guess.** The request had begun before the rise, so the harness seemed to apply its check too early. The job's events showed the commit 1 s after the rise.

**Fix.** The restart checks each accepted start again, and offers it under the new rules.

**Cost.** One check for each accepted start of a restarted job with levels. With 242 starts and 40,000 columns, the restart took 3.3 s instead of 0.3 s (debug builds, one run).

**Test.** `restart_publishes_an_accepted_start_that_ties_the_first_level` in `crates/interface/api`.
