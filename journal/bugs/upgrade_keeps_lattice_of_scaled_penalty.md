# The upgrade kept a wrong optimum if a scaled equation or an inequality linked the penalty

**Found by** the tester of the final fixes, from the code of the [last fix](upgrade_keeps_lattice_of_linked_penalty.md).

**How it showed.** The model of that entry has either `total_shortage - 1000 shortage = 0` with a penalty of 1e5, or `total_shortage - shortage >= 0` with a penalty of 1e8.
Version 0.3.0 stores `optimal` with an objective and a bound of 0.003. This version keeps that result without a warning, and a new job ends at 0.

**Promise.** `optimal` is proven, a bound passes no feasible point, and the upgrade [withdraws the results of such lattices](upgrade_keeps_result_of_rounded_costs.md).

**Cause.** `may_have_inexact_lattice` in `stored_result.rs` omits the factor of the linking equation, so it computes 2.5e10 for a moved cost of 2.5e13. Two equations suffice for that.
It also ignores the cost of a column that is only in inequalities, although presolve evidently moves that cost too.

**Fix.** The check no longer predicts what presolve does with a cost. It decodes the presolved model that 0.3.0 stored, and derives the lattice from it with the present code.
A job keeps its result only if that gives the stored lattice, or if the integer costs of the original model do (`confirm_lattice`). So each guard of `find_objective_lattice` also applies to stored jobs.

**Rejected.** Presolving the stored model again. The leader has neither the memory nor the time, and other reductions could give another valid lattice.

**Measured.** Of 750 stored results of generated models with linked penalties, 9 were wrong. The old check kept 4 of them, and this one keeps none. It withdraws 74 instead of 194 correct ones.
Both keep 107 of 107 stored jobs of public and generated instances.

**Cost.** The check of a job with a lattice also reads its presolved model, before the original one.

**Tests.** The test of this name, and `lattice_is_inexact_if_a_moved_penalty_absorbs_a_cost_or_the_constant`.
