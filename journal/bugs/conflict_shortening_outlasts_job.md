# The shortening of one conflict kept a thread after the job's end

**Found by** `pytest shapes`, with the family `long_bounded_knapsack` at both sizes.

**How it showed.** The job was `optimal` within seconds, and a thread of the conflict search was still running 5 s of processor time later.

**Cause.** An analysis has no poll. Its resolution is limited to 20 million row entries, but each of the two shortenings that follow could read three times as many, and sorted the row for each explanation.

**Fix.** The limit covers the whole analysis. Only a conflict whose analysis reaches it is longer than before.

**Test.** `shortening_shares_the_entry_limit_of_an_analysis`, in `crates/solver/propagate`. A test on a worker detected the bug only if the job ended during such an analysis.
