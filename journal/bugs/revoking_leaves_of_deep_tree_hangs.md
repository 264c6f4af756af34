# A job with a very deep tree ran for minutes past its time limit

**Found by** the fixer of [the stalls of wide integers](dropped_lattice_stalls_wide_integers.md), in a run of random timetables.

**How it showed.** A local solve of six integers with `--time-limit 8` was still running after 8 minutes. The worker's event loop was in `Frontier::revoke_leaves`, with the lock of the search.

**Cause.** That function walked from each held leaf to the root. A search that moves along a tie by single units has about as many leaves as levels, so the time was quadratic.

**Fix.** It keeps the result for each node that it has visited, and stops at the first known one.

**Cost.** A table of the visited nodes during that call.

**Test.** `revoking_leaves_of_a_deep_tree_ends`.
