# A cost total with a minimum spend gets no good solution

**Found by** the numbers tester. An assignment of 88,000 binaries minimizes the sum of two totals, one with an active lower bound. After 90 s its objective was 12% above the bound.

**Cause.** A regression of [the cost relaxation](retained_total_cost_ruins_large_bound.md), which omits each nonzero bound in the direction of a lower cost.
Construction and improvement ignore the minimum.

**Fix.** Presolve lists the totals whose bound is that of the original column or of a singleton row (`Presolved::floored_totals`). The relaxation keeps those as rows.

**What failed.** Keeping that bound unless the total is the only cost. The test then passed in 8 s, but the bounds that presolve derives stayed too.
`rail` with an integer total of two subtotals had a gap of 98.5% instead of 12.7% after 25 s on 2 threads (single runs).
