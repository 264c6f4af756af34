# An integer row with a side above 1.5e15 ended as `failed`

A tester suspected this from the code of `derive_bound`, and the developer showed it: maximizing `count` under `count <= 3000000000000001` failed.

**Cause.** Presolve rounded the side outward by more than 1, replaced the row by that bound, and fixed the column there. The verifier refused the only point.

**Fix.** An integer side is divided in integer arithmetic, and a row with one unit coefficient gives its bounds exactly.

**Values from 4e15 to 2^53** still failed, in 4 of 19 random models. The exact bounds of such a row ended at 4e15, and a range was not bisected above 2^52.
The first limit is now 2^53, which solves such a row at 5e15 but not at 9e15. All 160 models with values from 1e12 to 2e15 are solved.

**Still open.** Bisecting up to 2^53 solved all 19, and was undone except for counts. The limits tester showed that a job with terms above 2^53 then ended
as `optimal` 2 above its optimum. Such a job ends as `failed` again (`test_integers_above_4e15_end_as_failed`).

**A wrong count**, found by the same tester: `x = y`, with ranges that share only 5e15, had 4 points. Presolve moved the bounds of one column to the other, rounded
outward, and dropped the row. It now keeps the row if such a bound is above 1e14 and may be binding (`test_wrong_count`).

**Tests.** `integer_row_is_exact_with_a_side_above_1e15` and `unit_row_is_exact_with_a_side_above_4e15`. **Cost.** None measured.
