# A restart of an unemptied replica blocks a restore

**Found by** the upgrade tester.

**How it showed.** A replica with a more recent log than the backup stopped during its copy. After its restart the cluster paused, and named two histories.

**Cause.** Only the fenced boot could join the restored history. The next boot polled, and saw a descendant on one disk that lacked entries of its parent.

**Fix.** The restoring boot reports the history and the last entry of each log that it has discarded. In a poll, its history includes an ancestor's log that does not
exceed one of those. If the parent history has continued since, its last entry is higher, and the cluster pauses as before. It also pauses if the restoring replica
restarts before it is ready, for which the procedure repeats the restore.

**First attempt.** `select_newest_log` let a history replace its ancestors while the overriding boot runs and no log has an entry of it. The test then passed.
The change was undone, by this argument: if that boot is cut off or paused, the parent history can continue, with a replacement at its address or without a
replica that it had already removed. When the boot returns, the next restart of the others would erase those later jobs, where the cluster now pauses.
The model check takes an override as one step, so it covers neither case. A safe rule has to compare the logs with those at the time of the fence.

**Tests.** `test_restart_of_unemptied_replica_blocks_restore` and `restore_replaces_a_discarded_log_only_until_its_history_continues`.
