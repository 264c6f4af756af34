# A bound that was confirmed just before the leader lost its quorum was lost for good

**Found by** the stress tester. After a pause of both followers for 4 s, a solved job kept its root bound and a busy worker until the time limit.

**Cause.** The leader released the author's certificate when it proposed `RaiseBound`. The proposal failed, and a source offers its last bound only once.
A `RefuteLeaf` proposal was lost in the same way, so the job went on with a leaf that was known to be closed wrongly.

**Fix.** The leader releases the author once the ledger's bound has reached the confirmed one. Until then the author submits its certificate to each new leader.
All sources share that path: the conflict-driven search, the decomposition and the root. For a refutation, the leader sends a copy to the repeater before it verifies
or proposes anything, and the repeater sends it on each later connection. Its commit ends the run, so it needs no release. Each leader verifies the solution again.

**Rejected.** Offering the last bound again in each source: three copies of one rule. **Not covered:** the result of a repetition that never reaches a leader. It is a lost sample.

**Test.** The test of this name, `author_is_released_only_after_the_ledger_has_applied_its_bound` and `refutation_whose_proposal_is_lost_commits_under_the_next_leader`.
**Cost.** A submission lasts one commit longer, and the pause after it ten commits, still at most 2 s. Two messages of protocol version 5.

**A lead that is no bug.** The author of a `RaiseBound` that the ledger refuses is never released. But the ledger refuses it only if the job does not run or has switched its level, and the job then
continues only in a new run, with which the author drops its submission. `author_of_a_refused_bound_gets_a_new_run` shows that for a cancel and a resume between two steps of the scheduler.
