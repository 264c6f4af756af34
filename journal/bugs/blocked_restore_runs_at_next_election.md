# A blocked restore ran at the next election

**Found by** the recovery tester.

**How it showed.** A running cluster blocked a `--restore`. After the next leader crash or follower pause, the cluster returned to the backup, and lost
acknowledged jobs. New in ab9079f.

**Cause.** Each poll round decided anew, so the first round without a leader fenced the running replicas.

**Fix.** The first report of a leader ends the restore for that boot. The replica stops polling and withdraws its override, so that no peer waits for it.

**Not chosen.** An exit. A service manager would restart the replica, which would replace the backup with the log of the cluster.

**Test.** `test_blocked_restore_runs_at_next_election`.

**Cost.** Stopping the other coordinators no longer completes the restore; the operator repeats it.
