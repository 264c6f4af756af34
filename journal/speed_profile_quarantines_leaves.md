# The search of a speed profile quarantines leaves (open)

**Found by** the core tester.

**How it shows.** The model has thousands of variables and a strict inequality. After 12 s on one thread it has 7 nodes, 2 quarantined leaves and a gap of 23%:
the objective is 218,353 and the bound 168,103. 6533434 has the same bound, 3 quarantined leaves and no solution (single runs).
HiGHS with feasibility tolerances of 1e-10 reports the model as infeasible, so that run gives no reference optimum.

**Cause.** Quarantined leaves limit the bound. Why they can be neither solved nor split was not traced, and no fix was tried.

**Test.** `test_speed_profile_quarantines_leaves`, expected to fail.
