# A start with a suboptimal continuous value stalled the job

**Found by** the analysis of [a related stall](optimal_start_beside_lattice_point_stalls.md). Version 0.3.0 has it too.

**How it showed.** A model has hard equations of 70 binaries, and minimizes `hours >= 2`. Its start satisfies the equations, with `hours` at 2.00001 or 2.5.
The job kept that objective until its time limit, with the bound 2.

**Cause.** A feasible start is kept as it is. The tree optimizes continuous variables only at integer values that it finds itself, and here it finds none.

**Fix.** A pool that adopts a solution, or accepts a start, registers the heuristic of `incumbent_completion.rs`: a sub-MIP on the original model with the incumbent's integers fixed.
It has a work limit, and runs once the tree has done 20 times that work. If the limit ends it, it is repeated with twice the limit. So it takes about 5% of the tree's work at most,
delays no start, and keeps a one-thread job reproducible. The job above ends in 0.1 s.

**Not chosen.** An LP in `complete_start` would delay the submit, and an accepted start would no longer be the given plan. `optimize_completion` on a worker counts no work, so it could hold a thread for minutes.
A large model waits for its tree, but `Improve` changes its continuous values before that: with 400,000 more continuous variables, the job above ends in its root.

**Test.** `test_start_with_suboptimal_continuous_value_stalls`.
