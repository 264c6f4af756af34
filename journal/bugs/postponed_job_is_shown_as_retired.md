# A job with a postponed restart is shown as retired, and cannot be exported

**Found by** the tester of the replication fixes.

**How it showed.** Three replicas of 0.3.0 were upgraded on full disks, with a running job that has `--relax-rows`. Its [restart was postponed](upgrade_on_full_disks_blocks_delete.md).
`log`, `report`, `audit` and `compare` of that job failed with "the disks of the coordinators are full", although they store nothing.
`status` said `running`, but had `earlier_result` and `is_resumable: true`, which mark a retired job, and `detail` advised `shunter resume`.

**Promise.** R27 and J45. `docs/operations/operations.md` says that the job is only "shown without its bound and count". Version 0.3.0 has no such restart.

**Cause.** Only `read_record` falls back to `read_postponed_record`. The log, the history, the pool and the audit export use `read_job`, which repeats the restart and returns its error.
`read_postponed_record` hides the claims with `withdraw_result`, which also sets `Conversion::Retired`.

**Fix.** All reads that store nothing share one fallback (`postponed_restarts.rs`). No stored job is both active and retired, so a status shows that combination as a job that waits for its restart:
without a bound, a count or `earlier_result`, and not resumable. Its history has no bounds either. `recover` shows such a job in the same way.

**Cost.** None. **Test.** The test of this name.
