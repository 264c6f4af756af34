# A refuted leaf left the bounds of the other levels

**Found by** the leads tester.

**How it showed.** The job said that its bound was withdrawn, and reported the faulty worker's 14,148 with the gap 0, for an optimum of 0.

**Cause.** The retirement cleared only the bound of the current search.

**Fix.** The status of a retired or refuted job has no bound and no proof at any level, which also corrects stored jobs. `earlier_result.bound` is that of the last level, like `bound`.

**Not chosen.** Clearing the levels in the ledger. The audit of a retired job needs their earlier results.

**Tests.** `refuted_leaf_withdraws_the_bounds_of_all_levels`.

**The original script** no longer reaches its check. Its mock worker offers only protocol version 4, and [a cluster of version 5 refuses that](../decisions/ledger-rules.md#workers-of-030). With the version 5 in its greeting, it holds.
The test applies the same commands to the ledger, and asserts more: no level has a bound or a proof.
