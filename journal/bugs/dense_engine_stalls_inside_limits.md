# The dense engine enumerated a tie

Found by the tester of known issues: 6 columns with bounds of 1e4 and 1e9 made no progress in 30 s.

The rounding error of a dense certificate grows with the column bounds. Here it kept the bound 6.6e-4 below the incumbent, and the
engine answered by enumerating the integer columns, which does not shrink the error of the continuous ones.

A node that misses the threshold by no more than that error now goes to the general engine.

Test: `test_dense_engine_stalls_inside_limits` in `tests/regressions`.
