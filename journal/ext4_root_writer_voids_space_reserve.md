# A process of root voids the space reserve on ext4 (open)

**Found by** the operator tester. After root had filled the disks, unprivileged replicas exited at each start, and `delete` got `no_quorum`.

**Cause.** A write releases the reserve and allocates again. ext4 keeps 5% of its blocks for root, and freed blocks refill that share first.

**Not fixed.** A replica would have to write into the allocated blocks themselves, for the log, the admissions and the snapshot. Even then a
`delete` frees nothing for this user until it outweighs what root has taken. No attempt has been made yet.

**Test.** `test_ext4_root_writer_voids_space_reserve`, which is expected to fail.
