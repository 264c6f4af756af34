# A verified solution waited for two LPs, and was lost at the time limit

**Found by** the [comparison on public models](cost-on-public-models.md), where dano3_3 had no solution after 15 s.

**Cause.** Its solutions have violations near 1e-9, above the 1e-11 of their terms that may remain. Each was solved again from a cold start, which took 4 to 6 s and left
such violations again, so a correcting LP followed. That was 90% of the profile, and the job had the solution only afterwards.

**Fix.** Above 20,000 nonzeros, such a solution first moves to a nearby exactly feasible point, in 0.2 s here. The LP runs only if that fails or loses objective.
dano3_3 then had its optimal solution in all four runs of 15 s, and proved it in three.

**Test.** `large_problem_needs_its_lp_only_if_the_violation_gains_objective`.

**Cost.** The LP no longer improves the continuous values of such a solution as a side effect. It never did for an exact one.
