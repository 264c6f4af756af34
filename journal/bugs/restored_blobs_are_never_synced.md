# A power loss after a restore destroys the restored cluster

**Found by** the operator tester. After `cp -a`, a restore and a new job, a power loss within 30 s left every copied blob empty, and the new job was lost too.

**Cause.** A start took each blob with the right hash for durable, but had read it from the page cache. It synced only the rewritten `log`.

**Fix.** `FileDisk` syncs all files, the directory and its parent before its first synced write. `syncfs` would be one call, but waits for the
unwritten data of every other program. Commands that only read a directory sync nothing.

**Test.** `test_restored_blobs_are_never_synced.py`. **Cost.** One `fsync` for each file at a start.
