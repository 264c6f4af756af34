# A restart of an empty replica blocked a restore

**Found by** the operator tester.

**How it showed.** The empty replica stopped during its copy. After its restart the cluster paused, because a majority of the disks was empty.

**Cause.** Only the fenced boots may join a new history without the ordinary checks, and those counted each empty disk as lost.

**Fix.** Empty disks are not lost while the overriding boot still runs and no log has an entry of its history, as after a bootstrap.

**Test.** `test_restart_of_empty_replica_blocks_restore`.

**Cost.** The barrier does not pause if that boot is cut off before the first entry, and all other replicas then commit and lose their disks.
