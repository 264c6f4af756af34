# A fixed 0.5 was violated and amplified beside a long fixing

**Found by** the numbers tester, as a regression of an attempt for [rounded fixings](rounded_fixings.md).

**How it showed.** With `flow <= 1e6 share`, `share + used <= quota` and both `used` and `quota` fixed at 0.5, the optimum was 1 instead of 102 if a third variable was fixed at 0.123457.

**Cause.** Every fixed fraction that rows connected to a long fixing counted as long, so the strict rule let 0.5 explain a violation of 1e-6.

**Fix.** That attempt is undone. A fixed value with up to 3 places is exact.

**Cost.** `test_fixing_rounded_to_short_value_is_infeasible` is open again.

**Test.** `test_short_fixing_is_amplified`.
