# A variable for the total cost left a large model without a usable bound

**Found by** the core tester. `rail` with 150,000 variables, written as `min total` with `c x - total = 0`, had a bound of -66,898,698 after 120 s of
processor time. 6533434 has no bound at all.

**Cause.** The costs are then coefficients of a row. Those above 500 on continuous columns made `total` sensitive, and those above 1,000 failed the pivot
threshold. So presolve kept the row, and the first-order method had to converge on an LP with one cost.

**Fix.** From 50,000 nonzeros on, presolve substitutes such a column despite both rules: a continuous one with a cost, whose row has 1,000 further entries or
sums such subtotals. That gives the model that states its costs directly. A bound or a row on the total alone, such as a budget, becomes a row of those costs.
The limits on the objective's rounding error still apply. Smaller models keep the rules, since the simplex method solves them as they are.

**First version.** It needed implied bounds on the total. With a budget, the bound was still negative after 25 s. The default lower bound of 0 was not
implied either, where the least cost is 0 and the row carries a tolerance.

**Limit.** The row stays if the total is an integer, or shares a further row with other columns: see
[that fix](retained_total_cost_ruins_large_bound.md).

**Test.** The test of this name, in six forms. **Cost.** None measured.
