# Two overlapping `replica remove` commands stopped the cluster

**Found by** the history tester. One of 4 voters was paused, and two others were removed 0.5 s apart. The leader and the paused replica remained, without a quorum.

**Cause.** A removal checked the majority of the voters from before its poll, which waits 2 s for a silent replica, and was then applied to the current voters.
During the joint membership of another removal, it also counted the replica that was leaving.

**Fix.** A removal waits for the end of another change's joint membership, and repeats its poll if the membership has changed meanwhile.
Its first log entry has the checked membership as a precondition. If that fails, the error is `outcome_unknown`, which clients retry.

**Tests.** `test_concurrent_removals_leave_no_quorum.py` and `overlapping_removals_keep_a_quorum`. **Cost.** An overlapping removal polls twice.
