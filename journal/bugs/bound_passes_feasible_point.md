# Reported bounds that were not the proven ones

| Bug | Found by | How it showed | Cause |
|---|---|---|---|
| `bound_passes_feasible_point` | The answers tester | At `optimal`, the bound 5000000010.014 passed an exactly feasible 5000000014.235 | `finish_job` set the bound to the objective, although leaves were pruned one optimality tolerance short of it |
| `bound_decreases_at_optimum` | The history tester | The bound fell from 1822.13 to 1822.1299999999999 when the optimum arrived | The computed lattice point was an ulp above the computed objective, and the status reports the lower of the two |
| `audit_refutes_decimal_optimum` | The operator tester | The audit header had the bound 41.160000000000004, and its status 41.16 | The same, and the header and the history did not take the lower one |

**Fix**, for jobs of rule version 1:

- An `optimal` job keeps its proven bound, and reports the gap 0. With a lattice, that bound is the objective.
- On a lattice whose points `f64` does not represent, the bound stays below the point by the lattice's slack. The cutoff of a gap
  rises by three times that slack, or a bound that lands on the cutoff would show a gap just above the requested one.
- Under `--cutoff`, the bound stops at the limit. The search prunes one tolerance beyond it, and closes the leaf of a point between
  the two without keeping that point.

For all jobs, the history and the audit header cap the bound at the objective, as the status does.

Rounding the lattice point to 15 digits would print better, but is not a lower bound for a step such as 1/60.

The tolerance of an incumbent's cutoff is now smaller by a millionth, so that the reported bound stays within the documented one
despite rounding. With that, the model of `bound_stalls_below_optimum` ends after 31 nodes on five seeds. This is a side effect and was
not traced; the likely reason is that the limit of a sub-MIP proof now admits a tie with the incumbent.

**Tests.** The three of `tests/regressions` with these names, the tests of `crates/shared/tree/src/cutoff.rs`, and
`an_optimal_job_without_a_lattice_keeps_its_proven_bound`. The fault checker required the formula's gap at `optimal`; it now
requires 0, and a bound within the optimality tolerance.

**Cost.** `bound == objective` no longer holds at `optimal` without a lattice. A running job with costs in cents shows a bound such
as 1822.12999999.

**Still open** (`a_solution_that_needs_the_tolerance_does_not_lower_the_reported_bound`). A solution that needs the feasibility tolerance is accepted up to one
optimality tolerance below the bound, and the reported bound then falls to it. Both bounds are valid for exactly feasible points, and the status and the optimum are right.
But P3 says that the bound never decreases, so it does break that promise. The developer found this in the code. Of 3,662 random small models, 7 ended with
the bound at an objective with rounding error, such as 679.9999999999991. A build that logged such commits had none in 2,493 ordinary random models.
It had 13 in 1,335 models like `min 49 x` with `49 x = z` and an integer `z`, each by one ulp, as from 16 to 15.999999999999998.

Given such a solution, one of three promises has to yield, or every earlier bound has to allow for it:

| Option | Result |
|---|---|
| Refuse the solution | Built and undone, with a rational solve of each point below the bound. That point rounds to the same objective, so all 13 jobs ran to their time limit, 11 of them without any solution |
| Move the solution up to the bound | [Built](../decisions/rounding-crosses-bound.md). It covers the solutions of the search that one column can move |
| Keep the bound | It passes the objective |
| Record the bound as the solution's objective | Built and undone: the status then disagrees with `check` |
| Lower every reported bound by the optimality tolerance | Not built. Every job would show -1e-6 for 0, and a bound two tolerances from an optimal objective |
