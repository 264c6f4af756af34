# A start turned a violation of 1e-16 into 0

**Found by** the tester of the level limits.

**How it showed.** With `--feasibility-tolerance 0` and a complete start, the violation was proven at 0, and the next level had no point and never ended.

**Cause.** `complete_start` kept the given values if their completion was up to 1e-7 worse, also for an objective of 0.

**Fix.** It keeps them only if the completion is within 2e-10 of their objective, and within 1e-7.

**Cost.** Slightly more starts have their continuous values replaced by the completion.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`.
