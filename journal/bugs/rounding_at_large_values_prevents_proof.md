# A small model with continuous costs of 1e15 got no proof

**Found by** the fuzzer of large numbers, at seed 21304517. The job reported only valid results.

**How it showed.** `failed` with the optimum 8000000055130093, and a bound 1 below it. So does version 0.3.0.

**Cause.** The lattice has the step 1 and allows no tolerance. The completion of a leaf stopped at a duality gap of a tenth of the relative optimality tolerance, which spans many steps from an objective of 1e10 on.
It was repeated in rational arithmetic only if that gap contained `--cutoff`.

**Fix.** It is repeated if the gap contains the threshold that prunes the leaf (`compute_pruning_limit`).

**Failed attempt.** Taking that threshold from the leaf's own objective, even if `--cutoff` refuses it, failed the case `cutoff_just_below_optimum_fails_job`.

**Measured.** Of 6,017 random models with costs or slack penalties from 1e9 to 1e15, five ended as `failed` before, all at objectives above 1e15. None does now.
A lead of such a failure at an objective of 7e12 did not repeat in them, nor with a constant that moves those five to 7e12.

**Test.** The case `continuous_costs_near_2_53_fail`.

Seed 21201931 ends as `infeasible_or_unbounded` and is infeasible. That is the documented result of the search's work limit.
