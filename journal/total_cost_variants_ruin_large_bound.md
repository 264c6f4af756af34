# Further forms of a total cost left a large model without a usable bound

**Found by** the limits tester. `rail` with 150,000 variables, written as `min total` with `c x + 12500000.5 = total`, had a bound of -54,849,543 after 80 s of
processor time. An upper bound of that amount tripled the time. An integer total and a total with a surcharge had negative bounds too.

**Cause.** Presolve keeps the row of all costs, as in [the first case](objective_variable_ruins_large_bound.md). It refused every fractional constant or bound above 1e7.

**Fix.** For a total cost, the limit is 1e12, as for whole numbers. The computed rounding error still has to be below 1e-8 in the objective, and a row records its own.

**Test.** The test of this name. Only its `constant` case fails without the fix. **Cost.** None measured.

**Still open:** a total that is an integer, or shares a further row with other columns (`test_retained_total_cost_ruins_large_bound`). Its bounds are valid.
Two attempts were undone:

- Moving the cost to the terms, while the total and its row stay. The integer form reached a gap of 50% after 80 s of processor time in one run, and had
  no solution after 40 s on 2 threads in another. The surcharge form had a bound of -1e11.
- Giving the total a first-order step size that matches the sum of its row. Alone it changed nothing. With the first attempt, the integer form had a
  bound of 2,482,309 after 20 s but no solution after 40 s, and the surcharge form had -3e17.

Not tried: substituting a continuous total into its second row.
