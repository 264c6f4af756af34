# Costs of 17 digits missed their objective lattice

**Found by** the presolve tester as a lead, and reproduced by its fixer.

**How it showed.** With costs such as 0.016666666666666666 on integers of 1e12 whose terms cancel, 3 of 80 models of 3 to 5 variables ended as `failed`: "a feasible solution is 3e-6 better than the proven bound".
None of 500 had a wrong optimum, presumably because a certified bound is lower by more than that error.

**Cause.** `find_step` takes such a cost for the fraction 1/60. The slack of the lattice grows with the objective, and so misses the error of terms that cancel. The ledger rounded the bound up to a point that no solution has.

**Fix.** If a cost is no short decimal, the lattice exists only if 1e-15 of the terms that the bounds let cancel is within its slack. The constant counts as a term.

**Cost.** Such a model is pruned with the optimality tolerance instead of the step. That needs costs of both signs with over 12 decimal places, and totals above 5e8 steps or without a bound.
With narrow bounds, [a corrected offset](dropped_lattice_stalls_epoch_times.md) now keeps the lattice.

**Test.** The case of this name in `tests/numerics/cases/large_values.toml`. Of the 500 models, 498 now agree with an enumeration. The other two have sides above 2^53, which the enumeration did not round.
