# The objective and its limit as decimal numbers

Covers `wrong_optimum_with_cancelling_costs` (found by the answers tester) and `count_includes_points_beyond_cutoff` (the tester
of known issues).

## How it showed

With amounts such as 903595524.55 and 903595424.47, `optimal` was 100.07 instead of 100.08. With costs such as 1150000000.12345,
`--count --cutoff` counted 6 plans where 1 is within the cutoff.

## Cause

The objective was summed over the costs as rounded to binary, so the optimum missed its lattice point by 8e-8 and was taken for
the next worse one. Without a lattice, the limit included the optimality tolerance, which is 2.3 at 2.3e9.

## Fix

`compute_objective` adds the distance of each cost from its decimal number. Pruning keeps the wide cutoff, and
`Problem::is_objective_within` decides each solution exactly. The count takes a whole region only if it is clearly within the limit, and
verifies the points near it one by one.

The terms of continuous columns keep an allowance of 1e-9 of their magnitude, up to 5e-7. Without it, an LP value such as 1/3 would put an
optimum one ulp beyond a cutoff that equals it.

The first version changed the last digit of `=obj=` in the solution files of stored jobs, so that it no longer agreed with their status.
The file now has the committed objective.

It also left the cutoff for pruning as wide as before, and the exact tester found what lies between the two tests. `--cutoff 13.999999` enumerated
all optima of value 14 and refused each (`cutoff_just_below_optimum_never_ends`). An LP whose optimum is just beyond the limit ended as
`failed` (`cutoff_just_below_lp_optimum_fails`). Pruning now allows 1e-8 steps of a lattice, and otherwise 5e-7.

The count first took whole regions if the lattice point was within rounding error of the limit. At 3.8e15 that error is 3.4, and it counted 19
points for 16 (`count_passes_cutoff_of_large_objective`, the exact tester). It now needs a point that is certainly within the limit.

## Tests

The tests of these names in `tests/regressions`, and `crates/solver/search/tests/tolerance_rule`.
