# A crash during a snapshot leaves no second copy

**Found by** the operator tester. After a SIGKILL during a snapshot, one flipped bit in the blob of the previous snapshot lost every job of a single replica.

**Cause.** `snapshot-copy` was replaced before the log named the new snapshot.

**Fix.** The copy follows the rewrite of the log. A crash in between leaves the new blob without a copy until the next start, which writes it.

**Test.** `test_crash_in_snapshot_leaves_no_second_copy.py` checks the order of the two writes. **Cost.** None known.
