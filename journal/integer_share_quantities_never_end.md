# A large coefficient kept tied nodes open

Covers `integer_share_quantities_never_end` and `tolerance_cover_stalls_integer_volumes`, both found by the core tester.

## How it showed

A sourcing model of 22 rows with `quantity = 7164 share` found its optimum, but its bound stayed 1.07 below it for 3.1 million nodes.
A reservoir plan with `volume + 3600 flow` stalled 1.2e-3 from its optimum. Two minutes of random models gave 35 such stalls.
6533434 solves 33 of them.

## Cause

Pruning covers the tolerance if that changes a basic integer column by over 0.01 ([tolerances](tolerances.md)). At first only rows with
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
One of the two, a lot sizing model, stalls 2e-3 from its objective in all three versions. The other, a reservoir model, stalls in about 1 of 40 runs on 2 threads.
Both do so under the second option too, and their causes were not traced.

One of the 3,000 models ends at 72833.25 or at 72829.62 on 2 threads, about equally often, before and after the fix.

## Tests

The tests of these names in `tests/bugs`.
