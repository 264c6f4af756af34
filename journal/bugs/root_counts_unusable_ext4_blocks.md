# Coordinators that run as root never see a full ext4 disk

**Found by** the operator tester. On full disks they exited at each start although the reserve was intact, and a large submit stopped a majority.

**Cause.** For root the free space was `f_bfree`, in which ext4 counts up to 16 MiB that it keeps for its own metadata. All earlier tests used tmpfs.

**Fix.** Every decision uses `f_bavail`. Only the refill of an open reserve still tries `f_bfree`, because root's released blocks may not show in `f_bavail`.

**Test.** `test_full_file_systems.py`, on ext4. **Cost.** Root no longer counts the 5% that ext4 reserves for it.
