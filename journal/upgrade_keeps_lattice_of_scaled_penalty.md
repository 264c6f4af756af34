# The upgrade keeps a wrong optimum if a scaled equation or an inequality links the penalty (open)

**Found by** the tester of the final fixes, from the code of the [last fix](upgrade_keeps_lattice_of_linked_penalty.md).

**How it showed.** The model of that entry has either `total_shortage - 1000 shortage = 0` with a penalty of 1e5, or `total_shortage - shortage >= 0` with a penalty of 1e8.
Version 0.3.0 stores `optimal` with an objective and a bound of 0.003. This version keeps that result without a warning, and a new job ends at 0.

**Promise.** `optimal` is proven, a bound passes no feasible point, and the upgrade [withdraws the results of such lattices](upgrade_keeps_result_of_rounded_costs.md).

**Cause.** `may_have_inexact_lattice` in `stored_result.rs` omits the factor of the linking equation, so it computes 2.5e10 for a moved cost of 2.5e13. Two equations suffice for that.
It also ignores the cost of a column that is only in inequalities, although presolve evidently moves that cost too.

**Test.** The test of this name, which is expected to fail.
