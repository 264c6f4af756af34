# A merged cost that cancels gave a false `cutoff` and a count of 0

**Found by** the tester of the cost fixes, as a variant of [the rounding of merged costs](merged_costs_exclude_own_optimum.md).

**How it showed.** Two equations connect three integers of up to 10,009, with costs in sevenths. Their objectives range from 9.999999999997998 to 9.999999999999998. With `--cutoff=9.999999999999`, the job ends as `cutoff`,
and `--count` gives 0 instead of 5,011. With the best point as a start, the job is `optimal`, and with `--cutoff=10` the count is right. Version 0.3.0 has the bug too.

**Promise.** A7: a count is exact. A31: a start changes no status. `cutoff` means that no solution is within the cutoff.

**Cause.** Presolve rounds the merged cost of -2e-16 to 0. Its error lowers the offset, so the bound is valid, but all points tie in the presolved model. A count compares that objective with the cutoff.
A solve notices that the one remaining point misses the cutoff, and searches the original model. But `exhaust_mixed_components` kept the pure integer components at that point, which holds only for exact costs.

**Fix.** If a leaf's point is beyond the cutoff and its presolved bound is not, the whole original model is searched. The presolve of a count merges only exact costs.

**Measured.** With a cutoff among the ties, 19 of 245 random timetables ended as `cutoff` before, and 2 of 61 counts were wrong. Now none is.

**Failed attempt.** Refusing each substitution that cancels a cost after a rounding. The merge of parallel columns then removed the same difference.

**Cost.** A count keeps an equation whose substitution would round a cost, also without a cutoff, which presolve does not know.

**Test.** The case of this name in `tests/numerics/cases`.
