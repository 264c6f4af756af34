# A message above the frame limit was repeated for ever

**Found by** the guards tester. With 7 million fractional values, the job had no solution, and the worker reconnected once a second.

**Cause.** `OfferSolution` carried the whole vector in one frame of at most 64 MiB. The encoding error counted as a lost connection.
A registration had the same fault: it lists up to 4 million leaves of 16 bytes, and each unacknowledged checkpoint could list them again.

**Fix.** A vector travels in parts of 1 MiB. The leader does not send a vector of over 60 MiB on to other workers, where it only guides
heuristics. A registration leaves out the lists of its checkpoints. If it is still too large, the worker drops its search and continues
from the last checkpoint.

**Tests.** `test_solution_over_frame_limit_never_commits.py`, `largest_frontier_is_resumed_and_a_larger_one_is_dropped`.

**Cost.** One more message type in protocol 3.
