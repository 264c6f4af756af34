# A strict inequality in an indicator on integer columns was undone

**Found by** the core tester. 6533434 has the same optimum and count.

**How it showed.** `z = 1 -> 0.02 a >= 1.500001` admitted `a = 75`. The optimum was -25 instead of -24, `--count` gave 1927 instead of 1926, and `check` refused the solution.

**Cause.** The linear form added the big-M to the side in binary. The result -0.4999990000000001 is less than 1e-6 from -0.5, so it admitted that activity.

**Fix.** The big-M is added as a decimal number, to the side and to a coefficient of the indicator's own variable. A sum that would lose digits gets
[a complement column](indicator_big_m_gains_from_rounding.md) instead.

**Cost.** None. A stored job keeps its linear form.

**Test.** `test_strict_indicator_on_integers_is_undone`.
