# A large coefficient kept tied nodes open

Covers `integer_share_quantities_never_end` and `tolerance_cover_stalls_integer_volumes`, both found by the core tester.

## How it showed

A sourcing model of 22 rows with `quantity = 7164 share` found its optimum, but its bound stayed 1.07 below it for 3.1 million nodes.
A reservoir plan with `volume + 3600 flow` stalled 1.2e-3 from its optimum. Two minutes of random models gave 35 such stalls.
6533434 solves 33 of them.

## Cause

Pruning covers the tolerance if that changes a basic integer column by over 0.01 ([tolerances](../decisions/tolerances.md)). At first only rows with
rounded numbers counted. 4287615e added the rows of sensitive columns, because `tolerance_rule` lost better points that need the tolerance
(`better_point_that_needs_the_tolerance_is_found`). But a few coefficients of some thousands cause that change at every basis.
Each tied node then stayed open, and the search enumerated the wide integer columns.

## Fix

`does_tolerance_move_integer_column` counts such a change in three cases:

- The LP needed widened tolerances. That holds wherever the rule applied in the four seeds of that test.
- Rounded numbers alone cause it, as in 6533434.
- It is at least the distance from the column's fractional value to the nearest integer.

Otherwise pruning uses the certified bound of the exactly feasible points. The bounds of open nodes, rays and dual proofs cover the same tolerance as before.

| Option | Result |
|---|---|
| Only rounded numbers count | No stall in the 35, but seed 88454 ends at -6.82 instead of -6.92 in 9 of 20 runs |
| Sensitive rows count only with widened tolerances | No stall in the 35. Of 3,000 sourcing models whose share limits are within the tolerance of an integer quantity, 3 then get a worse optimum in 19 to 49% of runs on 2 threads |
| Also if the change reaches an integer from a fractional value (chosen) | No stall in the 35. None of the 3,000 is worse, and those 3 have their optimum in 150 of 150 runs |
| Also for each change of at least 1 | 2 of the 35 stall |

## What remains

Of 800 new sourcing, lot sizing and reservoir models, 43 reached a limit of 3 s before the fix, 2 after it, and 8 with 6533434. No optimum changed.
One of the two is [a lot sizing model](lot_sizing_with_large_rate_stalls.md) that stalls in all three versions. The other is a reservoir model. In 1 of 40 further runs on 2 threads
its solution stayed 3e-3 from the optimum for 6 s. That also happens under the second option, and its cause was not traced.

One of the 3,000 models [has two optima](start_improves_optimum_of_share_limits.md), before and after the fix.

## Tests

The tests of these names in `tests/regressions`.
