# Completions stalled the core search

**Found by** the tester of known bugs.

**How it showed.** A blend of 8 variables with 15,000 redundant rows stayed at 0 nodes for minutes.

**Cause.** The dense engine submitted a nearly integral point at each node. Each completion on the original model took over 50 ms, gained nothing, and
counted no work.

**Fix.** A candidate that does not improve is charged to its author by the original nonzeros, and the core search counts that toward its stall limit.
A private dense search yields after four such candidates.

**Not measured.** The charge is an estimate for a check. This completion solves an LP, and takes several times as long.

**Cost.** Heuristics that submit many worse points get fewer attempts.

**Tests.** `test_k21_completions_stall_core_search`.
