# A worker carried the state of a lost job into another one

Covers `stale_worker_ends_reused_job_id_as_optimal`, found by the replication tester, and `stale_presolve_answers_other_job` and
`worker_livelock_after_override`, found by the operator tester.

**Symptom.** A worker ran through an override or a restore. A new job with the id of a lost one got that job's presolved model or
bound, and ended as `optimal`. If the job was the same but had lost checkpoints, the worker reconnected 100 times a second for ever.

**Cause.** A run was named by job id and epoch, and a checkpoint by its sequence number. A lost disk issues all of them again.

**Fix.** One coordinator process never issues an id twice, so the check is made once, when it admits the worker. `Request::Join` carries
everything that the worker takes as committed: the history, the job's submission, blobs and cutoff rule, the best objective, its last
acknowledged checkpoint and the versions of the root states. If the ledger lacks any of it, the worker discards the job before it
sends anything else. This also covers a rollback of all disks, which begins no history. A quorum confirms a mismatch, so that a deposed
leader discards no work. Presolve results and root states travel on connections of their own, which can reach a restored leader
before the worker has rejoined. They carry the boot id of the admission, and any other process refuses them.

**Rejected.** A content hash in every message separates two jobs, but not two states of one job, so it leaves the livelock and the lost
incumbent. Discarding the state at every new boot would cost each worker its search in every failover.

**Cost.** A worker that rejoins after its run has ended causes one linearizable read. Protocol 3 has the new fields.

**Tests.** `crates/cluster/scheduler/tests/scripts/assumed_state.rs`, `tests/faults/tests/test_restores.py`, and the regression tests of the three names.
