# The solve of a small infeasible model with values near 1e9 does not end

**Found by** a generated model. It has 19 columns and 50 rows, and the rational solver proves it infeasible. After 25 s the job has at most 3 nodes, as in 0.3.0. A time limit stops it.

**Cause.** Not examined. Its values are near 1.7e9, its sides reach 8e15, and six columns have no upper bound.

**Fix.** None of its own. The case fails on commit 5c65ece2, and passes since the later fixes of levels and rounding errors. Which of them ends it was not traced.

**Test.** The case `infeasible_model_near_1e9_never_ends`.
