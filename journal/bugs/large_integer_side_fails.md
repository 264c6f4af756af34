# An integer row with a side above 1.5e15 ended as `failed`

A tester suspected this from the code of `derive_bound`, and the developer showed it: maximizing `count` under `count <= 3000000000000001` failed.

**Cause.** Presolve rounded the side outward by more than 1, replaced the row by that bound, and fixed the column there. The verifier refused the only point.

**Fix.** An integer side is divided in integer arithmetic, and a row with one unit coefficient gives its bounds exactly.

**Values from 4e15 to 2^53** still failed, in 4 of 19 random models. The exact bounds of such a row ended at 4e15, and a range was not bisected above 2^52.
The first limit is now 2^53, which solves such a row at 5e15 but not at 9e15. All 160 models with values from 1e12 to 2e15 are solved.

**A wrong optimum** (`integers_above_4e15_end_as_failed`). Bisecting up to 2^53 solved all 19, and was at first undone: the limits tester showed that a job with
terms above 2^53 then ended as `optimal` 2 above its optimum. The guess that the bisection caused this was wrong. A developer compared 300 models with values from 1e15
to 8.9e15 with an enumeration: 88 failed, and 5 had a wrong optimum without it, 3 of them at 3.5e15. If the constant of the presolved objective was rounded,
presolve dropped the objective lattice, and the relative tolerance of 1e-9 applied.

An objective with integer costs on integer columns now keeps the lattice of all integers in that case, and ranges are bisected up to 2^53. That left 75 of 3,000
models `failed`, because the search without dual reductions was not trusted at a large objective. It is trusted if it has a lattice of its own.
All of 6,000 such models now have the exact result. 1,500 integer programs with values or costs up to 1e10 have the same results as with fb3ac4f.

**A wrong count**, found by the same tester: `x = y`, with ranges that share only 5e15, had 4 points. Presolve moved the bounds of one column to the other, rounded
outward, and dropped the row. It now keeps the row if such a bound is above 1e14 and may be binding (`test_wrong_count`).

**Tests.** `integer_row_is_exact_with_a_side_above_1e15` and `unit_row_is_exact_with_a_side_above_4e15`, and
`optimum_of_large_integers_matches_enumeration`. **Cost.** Such a job enumerates the points within the rounding error of its bounds (not measured).
