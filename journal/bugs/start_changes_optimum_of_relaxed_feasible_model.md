# With `--relax-rows`, a start changes the optimum of a feasible model

**Found by** a generated model of seven semicontinuous shares up to 0.333333333333333, with `--feasibility-tolerance 0`. The optimum is -0.65919, also with either `--relax-rows '*'` or a start of three full shares.
With both, the job is `optimal` at -0.69738.

**Cause.** Not traced. The start misses its equation by 1e-15, which is below the accuracy of the level `violation`, while the search excludes that point.

**Fix.** None of its own. The case fails on commit 5c65ece2, and passes since the later fixes of levels and rounding errors. Which of them ends it was not traced.

**Test.** The case `start_changes_optimum_of_relaxed_feasible_model`.
