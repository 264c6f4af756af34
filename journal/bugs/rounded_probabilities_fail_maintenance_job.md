# Probabilities with 9 digits ended a Markov model as `failed`

**Found by** the core tester. A steady-state model with 363 columns ended as `failed` after 10 s, with the objective 58.112 and the bound 57.731.

**Cause.** The balance rows are dependent up to 1e-9. The solution is completed for the literal numbers, while the LP of its leaf gains from the tolerance of
the simplex method. The rational solve of that leaf reached its work limit.

**Fix.** Before the rational solve, a leaf gets up to two rounds of iterative refinement, whose LP has limits that are rounded outward. A certified bound of that
LP closes the leaf (`search/src/refined_bound.rs`). The model now ends as `optimal` in 0.8 s.

**Test.** The test of this name. **Cost.** Up to two further LPs for a leaf that its own LP does not close. 900 random models with rounded data took 33.7 s instead of 33.2 s,
together with [the rounding fixes](../decisions/rounding-crosses-bound.md), and had the same results.
