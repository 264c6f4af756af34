# The search of a speed profile quarantined leaves

**Found by** the core tester.

**How it showed.** The model has 2,671 variables and a strict inequality. After 12 s on one thread it had 7 nodes, 2 quarantined leaves and a gap of 23%:
the objective was 218,353 and the bound 168,103. 6533434 had the same bound, 3 quarantined leaves and no solution (single runs).

**Cause.** A chain of 667 equations has coefficients of 5.4e6. The verifier refused the LP solutions of its leaves. Their repair only solved the same LP again,
with and without presolve, and the verifier refused those points too. The rational solve reached its work limit, so a leaf had no solution that could close it.

**Fix.** If the verifier refuses both points, `complete_solution` corrects the second by iterative refinement. The model is `optimal` at 168,111.57 after one node,
in 1.8 s (a build with assertions, on a loaded machine).

**Cost.** One more LP for each completion whose LP is optimal and whose point is refused.

**Test.** `test_speed_profile_quarantines_leaves`.
