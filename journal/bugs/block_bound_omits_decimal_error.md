# The bound of a decomposition omitted the decimal error of the model's numbers

**Found by** reading `compute_constant_term`, and reproduced by its fixer.

**How it showed.** 30 blocks have costs with 7 decimals, except one whose costs of 1e12 cancel a constant with one decimal. The job's bound was 807.65414, and the optimum is 807.65395.
With a cutoff 2e-6 above its optimum, such a job ended as `cutoff`. Version 0.3.0 has the same sum.

**Cause.** The Lagrangian bound summed the binary values of the offset, the sides of the links and the bounds and costs of the master columns. So did the Lagrangian costs, for a cost and its linking coefficients.
The certifier of the simplex method charges half an ulp of each.

**Fix.** Each term is lowered by what its decimal takes from it, and the error of a Lagrangian cost includes the distance of its inputs from their decimals. Integers and numbers such as 0.5 lose nothing.
A cost without a nonzero multiplier is passed on unchanged, so that its block keeps its objective lattice.

| Option | Why not |
|---|---|
| `add_decimal_product` in the constant term | A constant of 1e12 would lose 1e-4, so the blocks could no longer prove such a job optimal. Its error is now added after the large terms have cancelled. |
| The exact decimals, in both directions | The audit checker sums the binary values, and would refute a bound that a decimal has raised. |

**Wrong guess.** The first models all ended correctly, because a heuristic found the optimum before the bound. The test has a block without costs that delays the first solution.

**Not examined.** A block's sub-MIP scales its costs by a power of two, which can change the shortest decimal of a cost with 17 digits. That matters only if large terms cancel within one block.

**Tests.** `test_block_bound_omits_decimal_error`, `constant_term_holds_for_decimal_sides_bounds_and_costs` and `lagrangian_cost_is_at_most_that_of_the_decimals`.
