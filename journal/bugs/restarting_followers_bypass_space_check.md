# Restarting followers bypassed the space check

**Found by** the storage tester, as a gap in [that check](model_that_fits_only_the_leader_prevents_delete.md).

**How it showed.** Both followers had 1 MiB free, and restarted while the leader wrote a model of 22 MiB. They then stopped at its entry, and no `delete` committed.

**Cause.** A check without any answer passed, and the followers were back in time for the proposal.

**Fix.** If too few voters answer, the leader waits for a quorum to confirm its leadership, and asks again. Without that quorum, the blob is not proposed.

**Limit.** A blob still passes if a majority confirms the leader and then misses the second query as well. A refusal there would stop all large submits on links that are too slow for the query.

**Test.** `test_restarting_followers_bypass_space_check.py`.
