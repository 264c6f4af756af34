# A count includes the points just beyond its cutoff if the objective has a large constant

**Found by** the second core tester, in a comparison of counts with the rational solver.

**How it showed.** Two integer times in epoch seconds have the objective `60 first + 60 second - 204000000000`. `--count --cutoff 599.99999` gives 25 instead
of 20: it includes the five points that cost 600. With the cutoff 119.99999, just below the optimum, the job ends as `failed` with a quarantined leaf instead of
counting 0. In epoch milliseconds, the cutoff 599.99 is enough. The counts are right with times from 0, and the same cutoffs are right without `--count`.

**Promise.** docs/user/cli.md: `--count` counts the points within `--cutoff` exactly. docs/user/guarantees.md gives a count no tolerance, and lets only continuous terms exceed
a cutoff. Version 0.3.0 has the bug too.

**Cause.** From the code. The constant is exact here, so [the earlier fix](count_passes_cutoff_with_rounded_constant.md) does not apply. The lattice has the constant
as its offset, so `CutoffRule::get_cutoff` takes a point within the rounding error of 2e11 for the limit itself, and the threshold admits 600.
`CountEngine` (crates/solver/search/src/count.rs) has `limit_margin` to send such points to the verifier. But `append_objective_row` computes `threshold - objective_offset` in binary64, and
`inspect_row` subtracts the margin from that side. Both round to 3e-5, which gives the activity of the excluded points. The row has integer coefficients, so its
error counts as 0, and the region is counted in bulk. If it is the first region, the verifier refuses its point, and `count_region` abandons the leaf.

**Fix.** `compute_objective_side` rounds the side of the objective row outward, also for the bounds that a count derives from it. The margin covers that error, so each point within it
goes to the verifier, which sums in decimals. The upgrade distrusts a stored count with a cutoff and an objective term from 1e9 on.

**Test.** `test_count_rounds_cutoff_to_large_constant`.
