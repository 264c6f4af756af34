# The upgrade kept the lattice of a refused fixing

**Found by** the upgrade tester, from the [fix of that lattice](lattice_of_refused_fixing_hides_optimum.md).

**How it showed.** The model of that fix has the optimum 46,156 under `--feasibility-tolerance 0`. No row below has a warning, and a new job is right in each.

| The job of 0.3.0 | In this version |
|---|---|
| Ended as `cutoff` at 46,200 | `cutoff`, with the bound 50,756 |
| Ended as `optimal` at its start of 46,656, 46,600 or 48,356 | The same |
| Stopped at its time limit without a solution | Continues to `optimal` at 46,656, depending on when it stopped |

**Promise.** A3, A4 and A15. docs/user/advisories.md lists this input, and says that the upgrade retires the jobs whose stored model shows a risk.

**Cause.** `confirm_lattice` in `crates/solver/presolve/src/lattice.rs` accepts the lattice that follows from the stored presolved model, here 756 + 5,000 k.
That model no longer has the fixed columns, and 0.3.0 did not record that it admits an infeasible point. No rule tests the original rows for that.

**Fix.** The lattice of a job with `--feasibility-tolerance 0` is withdrawn if a coefficient, a side or a bound is long. An allowance moves such a side away from the points that tie with it.

**Rejected.** Accepting only the lattice of the original costs. Presolve coarsens the step of ordinary jobs, which would all lose their proofs.

**Test.** The test of this name.

**In 0.3.0.** It gives the first two results. Without a stop, it solves the third job correctly.
