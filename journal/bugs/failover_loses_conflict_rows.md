# A failover lost the conflict of an infeasible job

**Found by** the history tester. After the leader was killed during the root LP, the job ended `infeasible` with no `detail`, and its
conflict had all 10,911 rows instead of 800.

**Cause.** The worker sent the conflict once, and dropped it without a connection. The checkpoint that closes the root was repeated.

**Fix.** The session keeps the conflict, and its registration carries it. The leader proposes it before that registration's checkpoints.
A repeated message, as for a solution, would come after them, when the job has ended.

**Tests.** `test_failover_loses_conflict_rows`, and `conflict_of_a_returning_worker_commits_before_its_checkpoint_ends_the_job`.

**Cost.** None known.
