# The upgrade keeps a wrong optimum if a second equation links the penalty to the slack

**Found by** the tester of the last service fixes, in 1 of 1,215 variants of the [moved penalty](moved_penalty_absorbs_small_cost.md) and the huge lattice step.

**How it showed.** Four binaries of size 250000.5 and `shortage` meet a demand. The penalty of 1e8 is on `total_shortage`, which a second equation sets to `shortage`.
Version 0.3.0 stores `optimal` with an objective and a bound of 0.003. This version keeps that result without a warning, and a new job ends at 0.

**Promise.** `optimal` is proven, a bound passes no feasible point, and the upgrade [withdraws the results of such lattices](upgrade_keeps_result_of_rounded_costs.md).

**Cause.** `may_have_inexact_lattice` in `stored_result.rs` multiplies a cost only by the coefficients of the equations of its own column in the original model, which gives 1e8 here.
Presolve first substitutes one of the two columns, so the moved cost is 2.5e13.

**Fix.** The check multiplies the largest cost of a continuous column in any equation by the largest coefficient of any equation with such a column.
That misses [a link that scales the cost, or is an inequality](upgrade_keeps_lattice_of_scaled_penalty.md).

**Cost.** A model with a huge penalty and a large coefficient in unrelated equations loses a correct result.

**Test.** The test of this name.
