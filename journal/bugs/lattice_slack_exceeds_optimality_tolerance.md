# The slack of a lattice exceeds the optimality tolerance by a rounding error (open)

**Found by** the fuzzer of objective levels, as `feasible_changed` at seed 4081952. Version 0.3.0 gives the same result.

**How it showed.** Minimize `-x` with `2 x = 11` and `--feasibility-tolerance 1e-6`. The optimum is -5.5000005. With `--relax-rows`, or with the start 5.4999995,
the job is `optimal` at -5.4999995, with the bound -5.500000500000009. The plan is exactly one optimality tolerance from the optimum, which is permitted.
The bound is valid, but it is further from the objective than that tolerance: by 9e-15 here, and by 5e-13 in the fuzzer's model.

**Cause.** The objective is constant after presolve, so the export shows a lattice with the step 1 and the optimum as its offset. `CutoffRule::get_cutoff` treats an incumbent within
`ObjectiveLattice::get_slack` of a lattice point as that point. That slack is 1e-6 *plus* a rounding error, whereas `get_tolerance` keeps a margin *below* 1e-6 for a job without a lattice.
So the plan of the first level is never replaced, and `compute_optimal_bound` lowers the bound by a further rounding error. Allowances of 1e-6 put vertices exactly at that distance.

**Undone attempt.** In commit 09285c96, under the rules of protocol version 5, an incumbent did not count as its lattice point if the reported bound would then miss the tolerance. The test passed.
But the search then has to find that point, and [a job with an optimal start stalled](optimal_start_beside_lattice_point_stalls.md), which is worse than a gap that is 1e-14 too large.

A smaller slack has the same effect. It also rounds bounds, and the audit checker would refute a bound that it rounds up by a step.

**Next attempt.** Repeat that change once the continuous variables of each incumbent beside its lattice point are optimized, for starts and for the solutions of heuristics.

**Test.** `test_lattice_slack_exceeds_optimality_tolerance`, which is expected to fail.
