# An integer row with a side above 1.5e15 ended as `failed`

A tester suspected this from the code of `derive_bound`, and the developer showed it: maximizing `count` under `count <= 3000000000000001` failed.

**Cause.** Presolve rounded the side outward by more than 1, replaced the row by that bound, and fixed the column there. The verifier refused the only point.

**Fix.** An integer side is divided in integer arithmetic, and a row with one unit coefficient gives its bounds exactly.

**Limit.** With several such rows, or values above 4e15, the rounding error of a certificate spans several integers. The job can then end as `failed` or
at its time limit, with a valid bound.

**Test.** `integer_row_is_exact_with_a_side_above_1e15`. **Cost.** None measured.
