# The bound passed the optimum by the uncorrected deviation of long costs

**Found by** the tester of the cost fixes, in a comparison of small timetables with an exact enumeration.

**How it showed.** Three integers of up to 10,004 have costs in sevenths. The job is `optimal` with the bound 2.3857142857142835, but a feasible point has 2.3857142857132856, which is 1e-12 or 2,200 ulps lower.
With that value as `--cutoff`, the job is `optimal` too. Version 0.3.0 has the bug too.

**Promise.** A4: a bound has no tolerance.

**Cause.** `find_offset_correction` (crates/solver/presolve/src/lattice.rs) returns 0 for a deviation of up to 1e-8 steps, since the slack covers it. But `compute_optimal_bound`
(crates/shared/tree/src/cutoff.rs) subtracts only the rounding error of the lattice point from the bound, and not the slack.

**Fix.** With long costs, the offset of the lattice is lowered by the error bound of the terms that cancel, at most 1e-8 steps. No objective is then below its point.

**Rejected.** Subtracting the slack in `compute_optimal_bound`. It would lower the bound of every model with costs in cents by 1e-8, and miss a cost of 0.7500000000000001, whose lattice looks exact.

**Test.** The case of this name in `tests/numerics/cases`.
