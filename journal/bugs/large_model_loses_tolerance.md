# The size of a model decided which points presolve kept

Covers `large_model_loses_tolerance` and `bound_stalls_below_optimum`, both found by the tester of known issues.

## How it showed

An unrelated block that took a model past 5,000 nonzeros made it `infeasible`. A small network with rows scaled by 0.1 kept its
bound 1.1e-3 below the optimum for 2.5 million nodes.

## Cause

Both come from one rule: up to 5,000 nonzeros, any fraction made all continuous columns sensitive, and above that none did. The large
model lost a tolerance that it needed. The network carried one that could not matter into its cuts, so that its ties never closed.

## Fix

With the integer columns fixed, the continuous ones fall into connected components, and each is now judged by its own data
(`crates/solver/propagate/src/components.rs`). A component is not sensitive if its tolerances cannot add up to the resolution of its numbers,
as in that network. It is sensitive at every size if one row's tolerance comes near that resolution.

| Option | Result |
|---|---|
| All continuous columns sensitive at every size | Not built. It spreads the stall to every large model with a fraction. |
| Repeat a job that ends without a solution, with all of them sensitive | Not built. It leaves the worse optima, and needs a second presolve in the ledger. |
| Judge components with integer data and coefficients above 500 like those with fractions | `radiationm18-12-05` kept 26,179 rows instead of 4,247, and had 19,200 instead of 17,572 after 15 s on one thread. `traininstance6` kept 8,162 instead of 3,244. |

The first version scaled rows only by powers of ten, and left the network sensitive: its rows also have factors of 3 and 1,000, and a side of
0.6000000000000001. Its test passed all the same, through a change to the pruning threshold. The count of its sensitive columns showed that.

Two cases at first still depended on size: a component with over 5,000 nonzeros, and integer data with continuous coefficients above 500 in a model
of that size. The developer showed the first with a chain of two rows, whose optimum went from -35 to 0 under redundant rows on one of its columns.
Both limits are now gone (`padding_of_a_component_does_not_change_its_optimum`).

## Cost

More columns of large models with fractions are sensitive. Presolve keeps 43,495 rows of `uccase7` instead of 32,387, 48,607 of `uccase8`
instead of 38,678, and 1,692 of `dc1c` instead of 871. It keeps 29 of `egout` instead of 93. The generated rail model is unchanged.

Removing the last two limits makes more columns sensitive in 16 public models, and none in the generated rail model. After 15 s on one thread (one run, loaded machine),
9 of them have a worse solution or none, and 2 a better one. The bound of `neos-4387871-tavua` is 18.8 instead of 32.0, and `swath1` takes 13.0 s instead of 5.8 s.

## Tests

The tests of these names in `tests/regressions`, `rows_carry_the_same_tolerance_at_every_problem_size`, and the padded variant of
`crates/solver/search/tests/tolerance_rule`.
