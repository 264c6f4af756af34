# Jobs with an unbounded relaxation did not end

Covers `unbounded_relaxation_never_ends` (history tester) and `unbounded_job_with_cutoff_never_ends` (tasks tester).

**Symptoms.** One job stopped searching after 33 s and stayed `running`. Another committed solutions up to 1e105, and never became `unbounded`.

**Cause.** The ray was reported only after a sub-MIP had looked for a feasible point, and that sub-MIP ignored the pool's solutions. If it
reached its work limit, the root was abandoned without a formulation, so nobody took the root leaf and the ledger heard nothing.

**Fix.** The ray is reported first, so any solution ends the job, and the sub-MIP stops at one. A root that gives up, for whatever reason,
gets an engine that reports its leaves as unsolvable. With a ray, the ledger then ends the job as `infeasible_or_unbounded`.

**Not chosen.** A tree search with a zero objective would decide more models, but its bounds would have to be kept from the ledger, and on
unbounded integers it need not end.

**Tests.** The two tests of those names. **Cost.** None measured.

## The search under a cutoff depended on a second thread

**Found by** one failure of `test_unbounded_job_with_cutoff_never_ends` in CI, after 100 s of processor time.

**Cause.** Under a cutoff, the sub-MIP has a dense objective row. On the test's model, one thread took 112 s with the cutoff, on shared cores,
and 0.2 s without it. With two threads, a heuristic of the other thread usually ended the job first. The failure itself did not repeat in
72 runs on two threads, but 11 of 12 runs on one thread had no solution after 15 s.

**Fix.** The root first finds a point without that row, and adds an integral ray from the support of the LP's ray. The job verifies the sum
like any solution. If that fails, the search with the row follows.

**Test.** `test_one_thread_reaches_cutoff_along_ray`.

**Cost.** A failed attempt adds at most a fifth to the work limit.
