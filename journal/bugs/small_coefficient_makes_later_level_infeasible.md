# A coefficient below 0.001 left the next level empty

**Found by** the presolve tester, as a regression from 0.2.0.

**How it showed.** `0.0003 ore >= 56` with a relaxed `ore <= 126501` ended as `infeasible`.

**Cause.** The margin assumed duals of at most 1,000. This dual is 3,333, so the margin covered only a part of the rounding of `ore`.

**Fix.** The limit starts from the reported objective, which is that of the unrounded vertex, and guesses no dual: see [the limit of a level](../decisions/level-limit.md).

**Wrong guess.** Rounding the limit up by one ulp does not help if the terms cancel.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`.
