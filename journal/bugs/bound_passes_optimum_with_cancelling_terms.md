# A nested proof closed the root with a better objective than its solution had

**Found by** the presolve tester.

**How it showed.** With continuous terms of 2e14 that cancel, the bound passed the optimum by three tolerances.

**Cause.** The nested search pruned with the objective of its unrounded point. The parent got only the rounded values, and compared their objective with itself
to decide whether the proof counts.

**Fix.** `exhaust_region` compares the bound of the nested search with the parent's threshold, which replaces both earlier conditions. Such a search prunes with
half the optimality tolerance, so that noise in a completion does not void its proof. The other users of sub-MIP proofs, the block bounds and the search without
dual reductions, already took the bound.

**Cost.** None measured.

**Test.** The case of this name in `tests/numerics/cases/large_values.toml`.
