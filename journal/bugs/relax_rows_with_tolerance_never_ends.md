# A feasibility tolerance kept the least violation from being proven

**Found by** the planner tester.

**How it showed.** With `--feasibility-tolerance 1e-6`, a week of 255 integer variables had 1.1 million open nodes after 240 s. It takes 0.04 s without that option.

**Cause.** No side was an integer, so every slack was continuous, and each violated row saved 1e-6. The search had to enumerate the plans for the last 1e-4.

**Fix.** Such a row [counts from the side of the file](relax_rows_prefers_more_violated_rows.md), so its slack is an integer again. The job takes 5 nodes.

**What remains.** Rows with continuous variables do gain their allowances, in any objective, so their proof can still enumerate.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`.
