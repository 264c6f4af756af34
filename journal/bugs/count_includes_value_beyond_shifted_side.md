# A count included a value beyond a shifted side

**Found by** the numbers tester, in 1 of about 8,000 random models. 6533434 has the bug too.

**How it showed.** `1.00001 x - 0.00001 y <= 100001000002` with `y = 1` and `x` from 1e11 has 2 points. `--count` gave 3.

**Cause.** Removing `y` gives the side over 15 digits, and so an error. Presolve then rounded outward, either in the bound that replaces the row or in the side of the
row that it scales to integers. The count takes both for exact.

**Fix.** For a count, presolve keeps a row of one column unless its bounds are exact, and does not scale a row whose error exceeds the feasibility tolerance.
The verifier then decides the points near that side. 1,321 random models have the optimum and the count of a rational enumeration.

**Test.** `test_count_includes_value_beyond_shifted_side`, with one case for each reduction.
