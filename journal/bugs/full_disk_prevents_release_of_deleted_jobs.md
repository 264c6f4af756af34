# `delete` could not free a disk without any free block

**Found by** the recovery tester.

**How it showed.** After `delete`, a replica still stopped at each start with `No space left on device`.

**Cause.** The replica rewrote its log before it removed released blobs, which needs the space for a second copy of the log. Removing the files first would have
turned the disk into a damaged one at a crash.

**Fix.** It first creates an empty file `released-HASH`, which takes no data block, and then removes the blob. A start drops the log's references to such a blob.
The files are removed after the next rewrite of the log. The release now happens whenever the source has a later snapshot, also if no blob is missing.

**Not chosen.** A reserve file of the size of the log. A replica that is restarted automatically would use it up before the `delete`.

**Test.** `test_full_disk_prevents_release_of_deleted_jobs`. A file size limit of 0 stands for the tester's full tmpfs.

**Cost.** Two syncs for each released blob, and one more replay in a rejoin whose source has a later snapshot (not measured). The file system needs a free inode.
