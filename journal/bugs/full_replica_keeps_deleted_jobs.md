# `delete` could not free a replica that a full disk had stopped

**Found by** the operator tester.

**How it showed.** The replica stopped at each start with `No space left on device`, while deleted models held most of its disk.

**Cause.** The barrier stored all missing blobs before anything was collected, and the old log pinned those of the deleted jobs.

**Fix.** Before it fetches a blob, the replica removes the references that the source's snapshot shows as released, rewrites its log, and collects. It keeps
every entry, so a crash at that point leaves an intact disk. A `delete` that is in the log at a start gets its snapshot without the delay of 5 s.

**Tests.** `test_full_replica_keeps_deleted_jobs`, with a limit on the file size in place of a full disk, and `test_full_replica_rejoins_on_the_same_disk`, with the tester's tmpfs where mounting is permitted. The omitted delay has no test.

**Not chosen.** Removing the files without rewriting the log. A crash would then turn the disk into a lost one.

**Limits.** The rewrite needed the space for one more copy of `log`, until [tombstones](full_disk_prevents_release_of_deleted_jobs.md) replaced it. A damaged log, or one of an earlier history, keeps its own blobs until it is replaced.
