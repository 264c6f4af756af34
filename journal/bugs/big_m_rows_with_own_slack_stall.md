# Big-M rows with their own slack stall

**Found by** the numbers tester.

**How it shows.** An assignment with rows `1e9 x + 1e9 y - slack <= 1999999985.487757` has a gap of 43% after 40 s. 6533434 solves it in 0.2 s.
With unrounded sides and a big-M of 1e7 to 1e9, 17 of 50 such models reached a limit of 3 s.

**Cause.** It arose between a1ab5a7b and d65929be. The likely cause is [the exact presolve](presolve_rounds_large_numbers.md), which no longer tightens
the coefficients of a row whose excess has a rounding error above `EPSILON`. That fix stays, because it prevents wrong optima.

**What failed.** The first guess was the dense engine. The model also stalled when `has_row_with_several_big_m_terms` counted rows with only their own slacks.

**Still open.** A tightening that rounds the excess outward was not tried.

**Test.** `test_big_m_rows_with_own_slack_stall` (expected to fail).
