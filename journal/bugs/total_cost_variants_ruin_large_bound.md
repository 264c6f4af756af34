# Further forms of a total cost left a large model without a usable bound

**Found by** the limits tester. `rail` with 150,000 variables, written as `min total` with `c x + 12500000.5 = total`, had a bound of -54,849,543 after 80 s of
processor time. An upper bound of that amount tripled the time. An integer total and a total with a surcharge had negative bounds too.

**Cause.** Presolve keeps the row of all costs, as in [the first case](objective_variable_ruins_large_bound.md). It refused every fractional constant or bound above 1e7.

**Fix.** For a total cost, the limit is 1e12, as for whole numbers. The computed rounding error still has to be below 1e-8 in the objective, and a row records its own.

**Test.** The test of this name. Only its `constant` case fails without the fix. **Cost.** None measured.

A total that is an integer, or shares a further row with other columns, has [its own fix](retained_total_cost_ruins_large_bound.md).
