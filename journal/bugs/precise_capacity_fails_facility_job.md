# A capacity with 11 or 12 digits failed a facility job

**Found by** the weekly tester. A PuLP model with 10 depots, 200 customers and the capacity `sum(demands) / 7` ended as `failed`, with a gap of 1e-5.

**Cause.** `pool/inexact_leaf.rs` decided a large leaf only if a ray proved that it has no exactly feasible point. A relative shortage of 1e-12 is too small
for that, so the leaf went to the rational solve, which reached its work limit.

**Fix.** The leaf's point is submitted first. The leaf then also closes if the certified LP bound of its exactly feasible points is above the threshold.
The tester's two models take 0.4 and 1.1 s. Of 1,029 random facility models, 2 reached their limit of 4 s before the fix and none after it. No other result changed.

**Failed attempt.** Comparing that bound before the submission changed nothing, since the leaf's own solution was not yet the incumbent.

**Test.** `test_precise_capacity_fails_facility_job`. **Cost.** Up to two more LP solves for such a leaf.
