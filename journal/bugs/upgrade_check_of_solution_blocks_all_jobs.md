# The upgrade's check of one solution blocks all jobs of earlier versions

**Found by** the tester of the replication fixes.

**How it showed.** 0.2.0 accepted a start for 5,000 random equations in 0.4 s. Its values were off by up to 1e-14, as those of an LP solver are. The job was cancelled, and 0.3.0 listed it in 0.1 s.
After the upgrade, `jobs` had no reply within 40 s. `solution` and `delete` of that job timed out, and so did `status` of a small job beside it. `recover` hangs on that directory too.
Under `ulimit -d` of 200 MiB the coordinator aborted within 25 s. Each start repeats the check, and the cluster version has risen, so 0.3.0 refuses the directory.
With exact values in the start, every command answers at once.

**Promise.** J16, J45 and O23. Version 0.3.0 does not have this bug. It came with [the check of solutions of 0.2.0](upgrade_keeps_optimum_that_gains_from_rounding.md).

**Cause.** `may_have_wrong_result` calls `complete_start` with `&|| false`, so it has neither the 100 s of a start's check nor [its memory guard](coordinator_memory_outside_budget.md).
`check_converted_job` holds the one `conversion_lock` meanwhile, which each read of any unchecked job needs. `delete` waits for it before it commits, so the job cannot be removed.
`is_objective_affected` has the same call for each job of 0.3.0 with a million nonzeros.

**Fix.** Both completions stop after 2 s of processor time plus 2 s for each million nonzeros, or when their memory exceeds the budget. A solution that is then unconfirmed counts as affected.
The check also reserves the memory of its model.

The restart of an active job checks the same solution as a start, for up to 100 s. It now releases `conversion_lock` first, and after 10 s it counts as [postponed](postponed_job_is_shown_as_retired.md), so that reads stop waiting for it.

**Rejected.** A timeout in wall time: a loaded leader would retire ordinary jobs. The 100 s of a start: `jobs` would wait that long for each such job.

**Cost.** A job whose solution is too hard to confirm loses its proof although that may be right. It keeps its plan, and can be resumed.

**Test.** The test of this name. No test covers the slow restart.
