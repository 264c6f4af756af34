# A start whose repair ended the job was reported as `ignored`

**Found by** a developer, while checking the fix of [the start on a cluster](cluster_never_repairs_start_of_large_model.md).

**How it showed.** One-thread solves with last week's plan and a large gap ended with "the job ended before its repair" in 9 of 9 runs, and with `repaired` on three threads.

**Cause.** A worker reports an outcome only after the commit of its solution, and that commit can end the job.

**Fix.** A solution names the repair of a start as its method. Before the leader commits it, it stores a message in the start, which stays pending.
A job that has ended with that message and a solution shows `repaired`.

**Other options.** Committing `repaired` first would lose the start if the leader and the worker failed before the solution is committed, as in a power loss of a local solve.

**Test.** `test_repair_that_ends_its_job_is_ignored.py`.

**Cost.** One more log entry for each repaired start.
