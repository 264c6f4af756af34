# An LP with large penalties ended as `failed` at its optimum

Found by the core tester: `--relax-rows '*'` on an LP of 100 columns with 6 decimals quarantined its root.

The simplex method accepts a violation of 1e-7, which a penalty of 1e6 turned into a bound 0.06 below the refined solution. The only
fallback was the rational solve, which reached its work limit.

The LP of a leaf that does not close is now continued up to twice, each time with 0.3% of its primal tolerance.

`rounded_lp_fails_without_solution`, from the same tester, is an overdetermined LP whose points all need the tolerance. There the rational solve was the only
source of a solution. After it gives up, the LP is now solved with each row widened by 6e-7. Widening the bounds too gave a point that the verifier
refused, because presolve turns rows into bounds. The model of 300 columns takes 23 s.

Tests: those of both names in `tests/regressions`.
