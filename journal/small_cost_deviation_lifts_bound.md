# The bound passes the optimum by the uncorrected deviation of long costs (open)

**Found by** the tester of the cost fixes, in a comparison of small timetables with an exact enumeration.

**How it showed.** Three integers of up to 10,004 have costs in sevenths. The job is `optimal` with the bound 2.3857142857142835, but a feasible point has 2.3857142857132856, which is 1e-12 or 2,200 ulps lower.
With that value as `--cutoff`, the job is `optimal` too. Version 0.3.0 has the bug too.

**Promise.** A4: a bound has no tolerance.

**Cause** (inferred from the code, not traced). `find_offset_correction` (crates/presolve/src/lattice.rs) returns 0 for a deviation of up to 1e-8 steps, since the slack covers it. But `compute_optimal_bound`
(crates/tree/src/cutoff.rs) subtracts only the rounding error of the lattice point from the bound, and not the slack.

**Test.** The case of this name in `tests/numerics/cases`, which is expected to fail.
