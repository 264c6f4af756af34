# After SIGKILL, a local solve with `--stall-time` ended at once

**Found by** the local tester.

**How it showed.** It reported `time_limit` after 0 s and 0 nodes.

**Cause.** The killed job is still running in the ledger, and only the resume of a stopped job reset the stall and the quarantine.

**Fix.** A local restart resets both for an active job too.

**Test.** `test_killed_solve_keeps_stall_clock.py`.

**Cost.** A rule of cluster version 5.
