# An unbounded job never ended if its ray gained little

**Found by** the presolve tester as a lead, and reproduced by its fixer.

**How it showed.** `min 1000000000.01 a + 1e9 b` with `a + b >= 5` and a free `a` ran 4 million nodes in 5 s without a bound, and with an ever better solution.

**Cause.** The ray gains 1e-11 of its costs, which is within the dual tolerance. The LP ended as optimal, its duals proved no bound, and only the status `Unbounded` led to the exact test for a ray.

**Fix.** A root LP that is optimal without any bound also gets that test, unless the model is large. The lead also named `compute_rate` in presolve, which is right to refuse this ray: its cost is not 0.

**Cost.** One rational LP of limited work for each such root LP.

**Test.** The case of this name in `tests/numerics/cases/large_values.toml`.
