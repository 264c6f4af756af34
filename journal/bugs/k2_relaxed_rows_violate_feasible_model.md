# Relaxed rows gave a feasible model a violated row

**Found by** the differential test (seed 209,589), whose report took it for rounding error. The tester of the known bugs found the cause.

**How it showed.** `--relax-rows "*"` was `optimal` 0.7% below the optimum, with a row violated by 1e-9.

**Cause.** The first level ended at 3.3e-13, and the residuals of an unrelated large row gave its limit a margin of 1e-9. The cost level spent it, and the rows amplified it by 4e10.

**Fix.** If only rounding error keeps a level off its bounds, the leader solves the completion at those bounds in rational arithmetic. If it exists, the limit is exact: 0 for a violation. See [the limit of a level](../decisions/level-limit.md).

**What failed.** A margin of 1e-12 hid the row, but left the cost 0.7% low. Taking every tiny violation as 0 empties the next level if the least one is 1e-16.

**What remains.** The rational solve takes up to 5,000 nonzeros of violated components. Beyond that, the limit keeps about 1e-12.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`.
