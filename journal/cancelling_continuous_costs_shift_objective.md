# A cutoff below the optimum yields a better objective (open)

**Found by** the audit checker, which refuted 2 of 2,785 generated jobs with large costs.

**How it showed.** Two continuous terms of 4e16 cancel, and the optimum is 86308.42. With a cutoff 1e-5 below it, the job ends as `optimal` with 86292.34.
6533434 returns 86308.42, which is beyond the cutoff.

**Cause.** Not traced. The difference equals two ulps of a value of 34590, times its cost of 1.1e12.

**Fix.** None was tried.

**Test.** `test_cancelling_continuous_costs_shift_objective`, expected to fail.
