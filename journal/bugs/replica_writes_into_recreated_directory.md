# A replica writes into the next directory at its path

**Found by** the local tester. After `mv cluster cluster.old` and a new `up`, the orphaned replicas appended to the new cluster's log. At the
next start a job had the objective and the plan of another model.

**Cause.** `FileDisk` locked the directory's inode, but opened each file by its path. The reader of the log accepted any sequence of indices.

**Fix.** Every name is relative to the locked handle, also for the reserve and the space checks. The first fix used `/proc/self/fd/N`, which
[needs /proc](data_directory_needs_proc.md). A log whose indices are not consecutive is damaged from there on, so a directory that 0.3.0 has mixed is repaired from a peer, or refused.

**Test.** `test_replica_writes_into_recreated_directory.py`, and unit tests in `disk.rs` and `log_format.rs`. **Cost.** None known.
