# `wait --solution` took the upgrade of its job for a restore

**Found by** the second operator tester.

**How it showed.** A `wait --solution FILE` ran through a rolling upgrade from 0.3.0, on a rail model with `--relax-rows`. When the cluster version rose, it exited with `conflict`:
"job 1 no longer has the solution with objective 158978.5, so the cluster was restored from an earlier state". Nothing had been restored, and the job still had that plan.
It went on to 154,233, which never reached the file. Clients of both versions did so, in 2 of 2 upgrades. `solve --cluster` has the same code.

**Promise.** O27 and R23. [upgraded-jobs.md](../decisions/upgraded-jobs.md) restarts a job under its id so that `wait` continues. Version 0.3.0 has no such restart.

**Cause.** `restart_search` returned to the first level, so the later levels had no `objective` until they began again. `has_worse_solution` ranks that as worse before it looks at `plan_objective`,
and `check_solution_kept` knows no cause but a restore.

**Fix.** The restart [keeps the later levels](upgrade_replaces_plan_within_tolerance.md), which also helps a client of 0.3.0. The completion of a plan can still raise its objective, by a rounding error or by what made it wrong.
So a client takes no status for a restore in which the restart's warning is new, and writes the completed plan.

**Cost.** None of its own.

**Test.** `test_wait_takes_upgrade_for_restore`, and `completion_at_a_restart_is_no_restore` in `crates/interface/api`.
