# A completion of least violation ignored the costs

**Found by** the core tester, as a regression since 6533434.

**How it showed.** A transport model has amounts of 1e7, totals that differ by 1e-6, and an unrelated strict inequality. It was `optimal` 1.6% above a point that `check` accepts.

**Cause.** `minimize_violation` solves one LP for the least violation, and a second for the best point with it. If the second had no result, it returned the point of the first, which has
no costs. A solution of 1.22e9 thus became one of 1.72e9, and its leaf was closed.

**Fix.** The LP with a moderate penalty then replaces the second one. If that has no result either, the rational solve follows, or the solution stays as it is.

Of 150 random models of this kind, 3 missed the optimum within 2 s before, and none does now.

**Test.** `test_strict_row_changes_optimum_of_rounded_transport`.
