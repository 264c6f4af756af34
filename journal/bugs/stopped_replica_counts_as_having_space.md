# A stopped replica counted as having space, so the last reserve was used up

**Found by** the history tester.

**How it showed.** One follower lacked the space for a model, and stopped at each start. Small jobs filled the disk of the other, which restarted from its
reserve. Nine more submits used that up, and no `delete` committed.

**Cause.** The first follower had 3 MiB free, so its disk was not full. It and the leader counted as a majority with space, although it could not join.

**Fix.** While a disk is full, a leader that reaches a quorum counts only the replicas that have acknowledged it recently, and since it learned of that disk.
Every replica now polls the full voters at all times, so that an outdated report does not pause the cluster when another replica fails.

**First attempt.** It counted every replica with a contact in the last 1.5 s. In 1 of 10 runs, the submits used up the reserve within that time of the first follower's exit.

**Cost.** With one of three disks full and another replica down for any reason, the cluster accepts no workers and no files. That includes the time until a slow
replica first answers a new leader.

**Tests.** `test_stopped_replica_counts_as_having_space.py`.
