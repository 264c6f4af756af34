# Coefficients with 12 digits left the next level empty

**Found by** the presolve tester, as a regression from 0.2.0.

**How it showed.** Three rows such as `0.166666666667 m >= 9` and a relaxed total had a plan at the first level, and the job ended as `infeasible`. So did 40 of 40 such models.

**Cause.** The margin of the limit was 1,000 times the residuals of the rounded values. Those were about 1e-20, so the margin was below half an ulp and was lost. The exact optimum lay 1e-19 above the limit.

**Fix.** The margin no longer depends on the residuals: see [the limit of a level](../decisions/level-limit.md).

**Cost.** A later level can gain up to 5e-7 of an earlier one.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`, and `tests/numerics/tests/test_levels.py`.
