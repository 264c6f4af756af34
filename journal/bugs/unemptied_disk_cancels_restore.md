# A disk that was not emptied cancelled a restore

**Found by** the operator tester.

**How it showed.** If the replica with that disk answered first, the cluster continued from its later log, and overwrote the backup without a message.

**Cause.** A restore was an override, which continues from the most recent log that answers. The same reports arise if the operator overrides on a
lagging replica, where nothing may be lost. So no rule on the reports alone can keep both promises.

**Fix.** `recover --restore` records the intent in `force-recovery`. That boot counts the replicas that can adopt its history as empty, and the others
as silent, and then runs the ordinary override. It never copies a leader's log, and waits while a leader has a quorum.

**Tests.** `test_unemptied_disk_cancels_restore`, which now follows the new procedure, and `restore_replaces_more_recent_logs_but_waits_for_a_running_cluster`.

**Not chosen.** Letting `--force` prefer its own log, which loses acknowledged writes. Keeping the request across starts: an abandoned restore would
erase the cluster later.

**Cost.** The procedure has another option. `--force` still restores a backup, but only if every other disk is empty.

**For `--force` this is no bug.** `test_unemptied_disk_cancels_restore_with_force` expected the backup, and was a known issue. Its disks were an old one with the override, an empty one
and a recent one. `override_waits_for_the_log_of_a_replica_that_it_restarts` has the same three, and requires the recent log. A pause would break that promise too.
Nothing acknowledged is lost, and the earlier procedure, which empties all directories, still works.

**The second reader's verdict** was that the test is wrong. [The override](../../docs/operations/replication.md#the-override) promises the most recent answering log, and [Backup and restore](../../docs/operations/operations.md#backup-and-restore) promises the backup only for `--restore`.
The test expected the opposite of the first promise, so a fix would have lost acknowledged writes. `test_force_continues_from_the_most_recent_answering_log` replaces it, and asserts that promise on the same three disks:
the job that was deleted after the backup stays deleted, and a later one is kept. It starts the empty replica last, since a majority without the recent disk may continue from the backup.
