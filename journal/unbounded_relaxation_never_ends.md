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
