# A solution that took over 4.2 s to send was never committed

**Found by** the history tester. With an uplink of 4 Mbit/s and 400,000 fractional values, the worker lost the leader 16 times in 90 s, and
the job had no solution.

**Cause.** Only a whole message counted as a sign of life. The worker's heartbeat waited behind the parts of the vector, which the leader does
not answer, so the worker timed out and began again. A large checkpoint, a large registration and a large message to the worker had the same
fault. The leader also read nothing while it wrote.

**Fix.** Both sides count bytes. The worker takes any byte as a sign of life. The leader turns 16 KiB of input into a heartbeat, at no more
than the usual rate, also during the registration, and it reads while it writes.

**Test.** `test_slow_uplink_never_commits_solution.py`, which counts the reconnections.

**Cost.** At most one more heartbeat for a checkpoint of over 16 KiB. Not measured.
