# A strict rule solved large components in rational arithmetic

**Found by** the core tester, as a regression from 6533434. A goal program with its own optimum as a start had no solution for 9 to 11 s, instead of 0.3 s.

**Cause.** The start violated a row of a component with 2,334 columns by 3e-11, beside a coefficient of 1e6. The elastic LP was undecided, and the last resort
was a rational solve, whatever the size.

**Fix.** Before that solve, one LP looks for a point within 1e-6 that keeps only the violations that the rule grants, at a magnification of 2^28. Its point is used if it
is verified, meets the rule and keeps the objective. The job takes 0.3 s.

**Dependent rows** (`test_strict_row_stalls_large_component`). A Markov model of 904 columns with an unrelated `>= 0.150001` had no solution after 10 s. Its balance rows are dependent up to
their 12th digit, so some row keeps a violation of 1.8e-11. The LP left it in the row of an unused state, which has no tolerance. Repeating the elastic LP left 1.9e-11, the new LP
may not move a violation and was infeasible, and each rational solve reached its work limit. The refinement now also tries the nearest point within all tolerances of the rule. The job takes 0.4 s.
Another model with that row keeps a gap of 23% without reaching this code. Its cause is not known.

**Tests.** The test of this name first required a refinement too. Since the removal of noise was restricted (9bca29d), its start meets the rule earlier and needs none, so that
assertion failed. `test_refinement_replaces_rational_completion` now makes it, on another goal program: the only one of 1,200 generated ones that reaches this code.

**Cost.** One more LP before such a rational solve (not measured).
