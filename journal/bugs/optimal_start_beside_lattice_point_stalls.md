# An optimal start that is 1e-6 above its lattice point stalled the job

**Found by** the solver tester, as a regression of [an attempt at the lattice's slack](lattice_slack_exceeds_optimality_tolerance.md).

**How it showed.** A model has hard equations of binaries, and minimizes `hours >= 2`. Its start is the optimum of the literal model, and the job has `--feasibility-tolerance 1e-6`,
which makes 1.999999 the optimum. The job stays at the objective 2 until its time limit. Without that option, a start with `hours` at 2.000001 has the same effect: 16 million nodes in 20 s found no better solution.

**Promise.** No answer is wrong. A job that version 0.3.0 ends as `optimal` without a node no longer ends.

**Cause.** `separate_from_lattice_point` in `crates/shared/tree/src/cutoff.rs` required the search to find the lattice point. The start's own integer values attain it, but `complete_start` keeps a feasible start
as it is, and no later step of this job optimizes its continuous variables. So the search has to find feasible integer values again.

**Version 0.3.0** is right at this distance. It also stalls at a larger one, as with `--feasibility-tolerance 1e-5`. The build before the fix does so with `hours` at 2.1 too.
One LP with the integer values of each accepted start would end all these jobs.

**Fix.** That attempt is undone. The stall at a larger distance has [its own fix](start_with_suboptimal_continuous_value_stalls.md).

**Test.** `test_optimal_start_beside_lattice_point_stalls`.
