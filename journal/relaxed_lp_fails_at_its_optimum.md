# An LP with large penalties ended as `failed` at its optimum

Found by the core tester: `--relax-rows '*'` on an LP of 100 columns with 6 decimals quarantined its root.

The simplex method accepts a violation of 1e-7, which a penalty of 1e6 turned into a bound 0.06 below the refined solution. The only
fallback was the rational solve, which reached its work limit.

The LP of a leaf that does not close is now continued up to twice, each time with 0.3% of its primal tolerance.

Test: `test_relaxed_lp_fails_at_its_optimum` in `tests/bugs`.
