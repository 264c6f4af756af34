# The optimum of a Markov model exceeds a point that `check` accepts

**Found by** the numbers tester.

**How it showed.** Two models with probabilities of 9 digits end as `optimal` after 11 and 19 s, up to 1% above the solution of 6533434. `check` accepts that solution.

**Cause.** Not determined. As a start, that point is repaired to the higher objective, so it may owe its own to the tolerance. The time goes into rational solves.

**Still open.** No fix was attempted.

**Test.** `test_markov_optimum_exceeds_checked_solution`, which is expected to fail.
