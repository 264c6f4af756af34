# The rounding error of an incumbent raised the bound past the optimum

**Found by** the operator tester. A lot-sizing model with integer data ended with an objective and a bound of 1374.0000000000248, although
a feasible point has exactly 1374. The audit checker refuted 15 of 769 such jobs. Commit 6533434 has the bug too.

**Cause.** Presolve derives a lattice from implied integers, but their values keep the error of the LP. On a lattice, the cutoff was the
incumbent's objective, while the threshold pruned as if it were the lattice point. An `optimal` job reported that cutoff as its bound.
The checker rounded it up, and tested the claim "no point below 1375".

**Fix.** `CutoffRule::get_cutoff` lowers such a cutoff to its point, except for jobs of rule version 0. `compute_optimal_bound` also subtracts the
error of a point that `f64` cannot hold, unless the objective is that point as a short decimal. The checker lowers the cutoff in the same way, so that
it confirms the exports of 6533434. That only weakens what an export proves.

**Rejected.** Lowering the cutoff by the lattice's whole slack: a better incumbent would then raise the cutoff, and the ledger would refuse the
refinements of workers that hold the earlier one.

**Tests.** `test_noisy_incumbent_raises_lattice_bound.py` and `error_of_an_optimal_objective_does_not_raise_the_bound`.
