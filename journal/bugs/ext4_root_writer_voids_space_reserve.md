# A process of root voids the space reserve on ext4 (open)

**Found by** the operator tester. After root had filled the disks, unprivileged replicas exited at each start, and `delete` got `no_quorum`.

**Cause.** A write releases the reserve and allocates again. ext4 keeps 5% of its blocks for root, and freed blocks refill that share first.

**Not fixed.** A replica would have to write into the allocated blocks themselves, for the log, the admissions and the snapshot. Even then a
`delete` frees nothing for this user until it outweighs what root has taken.

**Failed attempt.** Each replica kept 16 empty spare files with allocated blocks, each as large as the reserve. On a full disk, a new file took one of them by a rename.
The test then passed: the start used 4 spares, and the `delete` with its snapshot 6 more. But no spare can be made again. ext4 frees every block beyond a file's new size, so a replaced log cannot become an empty file with its blocks.
The test recovered only because the used spares outweighed root's 16 MiB. On a real disk, the replicas would stop again at the second `delete`, for 17 times the reserve. That was not kept.
A lasting fix has to overwrite files of a fixed size, which changes the formats of the log, of `log-end`, of the admissions and of the snapshot's blob.

**Test.** `test_ext4_root_writer_voids_space_reserve`, which is expected to fail.
