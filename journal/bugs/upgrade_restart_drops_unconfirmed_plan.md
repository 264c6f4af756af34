# The upgrade's restart drops a plan that it cannot confirm

**Found by** the tester of the later upgrade fixes.

**How it showed.** A running job of 0.2.0 had 6,000 random equations and an acknowledged plan, whose values were off by up to 1e-13. The upgraded coordinator had `ulimit -d` of 200 or 300 MiB.
After 7 s the job said that it "has restarted from its solution", and its start was still `accepted`. But `objective` was null, and `solution` failed with `no_solution`.
A worker did not bring the plan back within 30 s. After a `cancel`, neither `solution` nor `recover` returns it. The same job keeps its plan if it was cancelled before the upgrade.

Two more triggers gave the same loss:

- No memory limit, and 8,000 equations: the plan vanished after 102 s.
- A running job of 0.3.0 with `--relax-rows` and 1,300 equations, under `ulimit -d` of 512 MiB, while another model of 2 million nonzeros was submitted (3 of 3 runs). Without that submit it keeps its plan.

**Promise.** P2, and `docs/operations/operations.md`, Jobs of an earlier version: "the job keeps its plan". Version 0.3.0 has no such restart.

**Cause.** A solution whose check is too slow [now counts as affected](upgrade_check_of_solution_blocks_all_jobs.md), so its job restarts. `prepare_restart` gives the same solution to `check_start`, which has the same completion.
When that exceeds the memory guard or its 100 s, the plan becomes a pending start, and `restart_search` discards the incumbent all the same.
The guard also counts [the memory of other requests](upload_during_upgrade_withdraws_proof.md). `check_stored_solution` keeps such a plan for `--replace`, but the restart does not use it.

**Fix.** If the check of any level's plan stops for memory or time, the leader commits `JobUpgrade::Stop` instead of the restart. The job is retired as `cancelled`, keeps its plan, and can be resumed.
A restart that stopped for memory is first repeated under a reservation of the whole pool. Without that, a concurrent submit retired an ordinary job.

**Rejected.** Keeping the plan as the incumbent of the restart: if it gains from a violation, the job would prove a wrong optimum. Repeating the restart: a check that can never finish would leave the job waiting for ever.

**Cost.** Such a job needs a `resume`.

**Test.** The test of this name has the first trigger, and `test_upload_during_restart_stops_job` the last one. No test waits for the 100 s.
