# `wait --solution` takes the upgrade of its job for a restore (open)

**Found by** the second operator tester.

**How it showed.** A `wait --solution FILE` ran through a rolling upgrade from 0.3.0, on a rail model with `--relax-rows`. When the cluster version rose, it exited with `conflict`:
"job 1 no longer has the solution with objective 158978.5, so the cluster was restored from an earlier state". Nothing had been restored, and the job still had that plan.
It went on to 154,233, which never reached the file. Clients of both versions did so, in 2 of 2 upgrades. `solve --cluster` has the same code.

**Promise.** O27 and R23. [upgraded-jobs.md](upgraded-jobs.md) restarts a job under its id so that `wait` continues. Version 0.3.0 has no such restart.

**Cause.** `restart_search` returns to the first level, so the later levels have no `objective` until they begin again. `has_worse_solution` ranks that as worse before it looks at `plan_objective`,
and `check_solution_kept` knows no cause but a restore.

**Test.** `test_wait_takes_upgrade_for_restore`, which is expected to fail.
