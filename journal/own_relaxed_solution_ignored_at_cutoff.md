# A relaxed plan is ignored as a start at its own objective

**Found by** the clients tester.

**How it shows.** With `--relax-rows`, `--start` with the job's solution and `--cutoff` at its objective gives `ignored`, in 1 of
311 random models. The search then finds the same objective.

**Cause.** Not traced. Probably the penalty of 1e10 magnifies the rounding error of the recomputed slack columns.

**Still open.** No fix has been tried. One could lower the slack columns by their rounding error before the comparison.

**Test.** `test_own_relaxed_solution_ignored_at_cutoff.py`.
