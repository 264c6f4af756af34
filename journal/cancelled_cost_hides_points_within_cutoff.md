# A merged cost that cancels gave a false `cutoff` and a count of 0

**Found by** the tester of the cost fixes, as a variant of [the rounding of merged costs](merged_costs_exclude_own_optimum.md).

**How it showed.** Two equations connect three integers of up to 10,009, with costs in sevenths. Their objectives range from 9.999999999997998 to 9.999999999999998. With `--cutoff=9.999999999999`, the job ends as `cutoff`,
and `--count` gives 0 instead of 5,011. With the best point as a start, the job is `optimal`, and with `--cutoff=10` the count is right. Version 0.3.0 has the bug too.

**Promise.** A7: a count is exact. A31: a start changes no status. `cutoff` means that no solution is within the cutoff.

**Cause** (inferred from the code and the node count of 1, not traced). `subtract_with_cancellation` (crates/presolve/src/substitution.rs) rounds the merged cost of -2e-16 to 0. Its error lowers the offset, so the bound is valid.
But all points now tie in the presolved model, and one that misses the cutoff by its original costs decides for all of them.

**Fix.** Once a merged cost has been rounded, no substitution may cancel a cost, so the search still sees the column and tests its points with their original costs. The cancellation itself can look exact,
since an earlier substitution has rounded its operand. A count compares the presolved objective with the cutoff, so its presolve merges only exact costs.

**Cost.** Such equations stay in the model, also without a cutoff, which presolve does not know.

**Test.** The case of this name in `tests/numerics/cases`.
