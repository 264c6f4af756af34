# A replaced worker returns to its job beyond `--max-threads` (open)

**Found by** the clients tester's record, as a lead: a status had more threads than the limit within 4 s of a fault.

**How it showed.** A job has `--max-threads 1`, and there are two workers of one thread. Its worker is paused until the other replaces it. When it continues, `assigned_thread_count` is 2 for up to 0.04 s (4 of 4 runs).
If the coordinator restarts at that moment, it is 2 for 1.0 s (2 of 2 runs).

**Cause.** A worker that registers keeps its job until the next allocation, so that its checkpoints commit. It then leaves, and counts until it has committed, as docs/user/cli.md says.
But a new leader [preempts nobody for a second](failover_exceeds_max_threads.md), and no document allows that excess. Results are not affected.

**No fix was attempted.** A refusal at the registration would discard the worker's checkpoints, and the next allocation could return it to the same run with leaves that the leader has not reconciled.
It would not enforce the limit either: a worker that is cut off searches on beside its replacement until it suspends, so the replacement would have to wait for that.

**Test.** `replaced_worker_returns_beyond_the_thread_limit` in the scheduler's scripts, which is expected to fail.
