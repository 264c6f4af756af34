# A restore during an election erased a running cluster

**Found by** the operator tester.

**How it showed.** The leader was stopped, replaced with a backup and started with `--restore` within a second. The other two replicas restarted and adopted the backup.

**Cause.** Only the report of a leader [blocked a restore](blocked_restore_runs_at_next_election.md). Without one, it fenced the running replicas as any override does.

**Fix.** A running majority blocks it too. A restore also never fences or counts a running replica, whose leader may only have missed the poll.
A running minority adopts the restored history from its leader.

**Tests.** `test_restore_during_election_erases_cluster` and `restore_does_not_stop_a_follower_whose_leader_it_cannot_reach`.

**Cost.** A restore that needs a running replica for its majority waits, and names it.
