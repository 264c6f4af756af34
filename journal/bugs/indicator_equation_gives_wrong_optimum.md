# Presolve excluded the optimum of an indicator equation

**Found by** the core tester, who also traced it. 6533434 has the bug too.

**How it showed.** `min y + w - 10 z` with `z = 1 -> 0.811 y - 2.19 w = 0` and an integer `y` up to 1e8 was `optimal` at 0 instead of -10. With further rows it was `infeasible`.
A big-M row that the model states itself had the same effect.

**Cause.** `find_switch` replaces a column by a binary whose coefficient leaves that column no room. A tolerance of 2e-6 excludes the tie, at which the column still has room.
After scaling, the big-M was 8.11e10, so rounding to nearest dropped that tolerance, and presolve substituted `w = z`.

**Fix.** The required coefficient is rounded upward. An exact sum stays as it is, which keeps the reduction for `x <= M z`.

**Cost.** None was measured. The reduction is lost where it depended on that rounding.

**Test.** `test_indicator_equation_gives_wrong_optimum`.
