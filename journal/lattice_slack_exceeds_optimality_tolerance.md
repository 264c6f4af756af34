# The slack of a lattice exceeded the optimality tolerance by a rounding error

**Found by** the fuzzer of objective levels, as `feasible_changed` at seed 4081952. Version 0.3.0 gives the same result.

**How it showed.** Minimize `-x` with `2 x = 11` and `--feasibility-tolerance 1e-6`. The optimum is -5.5000005. With `--relax-rows`, or with the start 5.4999995,
the job is `optimal` at -5.4999995, with the bound -5.500000500000009. The plan is exactly one optimality tolerance from the optimum, which is permitted.
The bound is valid, but it is further from the objective than that tolerance: by 9e-15 here, and by 5e-13 in the fuzzer's model.

**Cause.** The objective is constant after presolve, so the export shows a lattice with the step 1 and the optimum as its offset. `CutoffRule::get_cutoff` treats an incumbent within
`ObjectiveLattice::get_slack` of a lattice point as that point. That slack is 1e-6 *plus* a rounding error, whereas `get_tolerance` keeps a margin *below* 1e-6 for a job without a lattice.
So the plan of the first level is never replaced, and `compute_optimal_bound` lowers the bound by a further rounding error. Allowances of 1e-6 put vertices exactly at that distance.

**Fix.** Under the rules of protocol version 5, an incumbent does not count as its lattice point if the reported bound would then miss the tolerance (`separate_from_lattice_point`).
The search finds the point itself, as it does for any incumbent beyond the slack. An incumbent within 0.9 of the slack still counts, since the rounding of long costs can put an optimum there.

| Option | Why not |
|---|---|
| A smaller slack | It also rounds bounds, and the audit checker would refute a bound that this rounds up by a step |
| Leaving only the cutoff's value unrounded | Its threshold is rounded again, and would still prune the point |

**Limit.** From a lattice offset of about 7e7 on, its own rounding error is over the remaining tenth of the slack, and the reported bound allows for that error.

**Tests.** `test_lattice_slack_exceeds_optimality_tolerance` and `optimal_bound_is_within_the_tolerance_of_an_incumbent_beside_its_lattice_point`.
