# On several workers, the log credited the schedules of the neighbourhood search to the tree

**Found by** the measurement in [where-the-time-goes.md](../decisions/where-the-time-goes.md).

**How it showed.** 128 of the 137 solutions of a job with 0 nodes had the line `solution: tree search on ...`. Two workers show it too.

**Cause.** The method is a thread-local name, with the tree as its default. With several workers, background threads merge and submit the moves, and those threads had no name.

**Fix.** A background loop takes the name of the task that starts it.

**Test.** `test_log_credits_merged_moves_to_tree.py`.
