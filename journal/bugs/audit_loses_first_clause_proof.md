# With `--audit`, an early clause proof was dropped, and the job never ended

**Found by** the stress tester. A cover of 405 binaries, optimal after 1 s without `--audit`, kept its root bound until the time limit. The leader logged
`blob ... is not stored`, restarted its scheduler and disconnected the workers of all jobs.

**Cause.** A worker learned that its job is audited from its first `Team` message, and the conflict-driven search needs no role. So its proof could be uploaded
as not durable, while `RaiseBound` named it as a stored blob. The author had been [released](confirmed_bound_is_lost_with_leader.md) by then.

**Fix.** `JobDescription::is_audited` sets the flag before the first thread starts, which also covers the block trees of the decomposition.
The leader stores the certificates of a worker of protocol version 4 whenever an audited job runs.

**Rejected.** The late release alone: the author would submit the same certificate as not durable after each restart of the scheduler, for ever. That is
why the leader decides for earlier workers.

**Test.** The test of this name. **Cost.** During a rolling upgrade, beside an audited job, the replicas also store the certificates of other jobs for some minutes.
