# The default penalty stalls a model with 3 wide integer columns

**Found by** a developer, from a tester's lead. The bug is open, and 6533434 has it too.

**How it shows.** With `--relax-rows '*'`, 4 of 100 random models with 3 integer columns up to 1e7 and 2 to 4 rows had no proof after 3 s. With the penalty 1e4 all four had one.
After 15 s on a loaded machine, the test's model has the objective 2.0e9 and the bound 9.2e5.

**Cause** (from the objectives; not traced). The relaxation meets the two equations, and the best integer point misses them by 0.2. The default penalty is raised to 1e10, so the bound
prunes nothing until the search has shown that no integer point has a smaller violation. That takes an enumeration of the wide columns.

**No fix was tried.** A smaller default penalty would leave avoidable violations.

**Test.** `test_default_penalty_stalls_wide_integers`, marked `xfail`.

**Leads that did not repeat.** 100 random rounded blends did not stall with cutoffs just below and above their optima. Neither did 100 schedules with times near 1.7e9,
with their own solution or only its times as `--fix`, and `--relax-rows '*'`.
