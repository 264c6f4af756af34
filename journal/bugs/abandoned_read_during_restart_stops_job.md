# An abandoned read makes the upgrade retire a running job

**Found by** the tester of the operator's tools.

**How it showed.** A coordinator under `ulimit -d` of 512 MiB opened a directory of 0.3.0 with a running job. A client asked for that job's status, and disconnected after 0.1 to 0.4 s. Another model was then submitted.
Within about a second the job was `cancelled`, and the log said that "its check timed out", although that timeout is 100 s (6 of 9 starts; 3 of 3 runs of a test with up to six).
If the client stays connected, the job restarts and keeps running (8 of 8 starts). The job keeps its plan, but searches nothing until somebody resumes it, and its `wait` would end with the exit code 0.

**Promise.** `docs/operations/operations.md`, Jobs of an earlier version: the job restarts, and is retired only if its check exceeds the leader's memory or 100 s. Version 0.3.0 has no such restart.

**Cause.** A read that meets an unchecked job runs its restart. `StartChecks` keeps the check of an abandoned request, and the leader's own task joins it.
`check_start` in `crates/interface/api/src/service/solution.rs` reads the flag `is_out_of_memory` of its own closure, which never runs after a join. So a stop by the memory guard becomes `CHECK_TIMEOUT_MESSAGE`,
and `commit_restart` commits `JobUpgrade::Stop` without [the repetition under the whole pool](upgrade_restart_drops_unconfirmed_plan.md).

A local `solve` of a directory of 0.2.0 logged the same reason after about 17 s, without any client. There the read probably gave up at the 10 s of `POSTPONEMENT_TIMEOUT`, so a slow check may need no disconnect.

**Fix.** The shared check returns the cause of its stop, as part of [one rule for all such stops](upload_during_resume_drops_pool.md).

**Test.** `test_abandoned_read_during_restart_stops_job.py`.
