# An integer row with a side above 1.5e15 ended as `failed`

A tester suspected this from the code of `derive_bound`, and the developer showed it: maximizing `count` under `count <= 3000000000000001` failed.

**Cause.** Presolve rounded the side outward by more than 1, replaced the row by that bound, and fixed the column there. The verifier refused the only point.

**Fix.** An integer side is divided in integer arithmetic, and a row with one unit coefficient gives its bounds exactly.

**Values from 4e15 to 2^53** still failed, in 4 of 19 random models. The exact bounds of such a row ended at 4e15, and a range was not bisected above 2^52.
Both limits are now 2^53, and all 19 are solved. So are 160 models with values from 1e12 to 2e15.

**Tests.** `integer_row_is_exact_with_a_side_above_1e15` and `integer_values_above_4e15_are_branched_on`. **Cost.** None measured.
