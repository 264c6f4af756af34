# `delete` cannot free a disk without any free block

**Found by** the recovery tester.

**How it showed.** After `delete`, a replica still stopped at each start with `No space left on device`.

**Cause.** The replica rewrites its log before it removes released blobs, which needs the space for a second copy of the log.

**Still open.** No fix was attempted. Removing the files first would turn the disk into a lost one at a crash. A reserve file of the size of the log could work.
The operator can free that much space, or empty the data directory.

**Test.** `test_full_disk_prevents_release_of_deleted_jobs`. It is expected to fail. A file size limit of 0 stands for the tester's full tmpfs.
