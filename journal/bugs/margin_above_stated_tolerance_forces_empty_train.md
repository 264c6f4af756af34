# After a stated tolerance, a margin forces an empty train

**Fixed** by [the rule for the limit of a level](../decisions/level-limit.md), and its tests pass. The rest of this page describes version 0.4.0.

**Found by** the tolerance tester, in 4 of 2,042 random models.

**How it showed.** A model of four levels, with `AbsTol` 5e-7, 0 and 9e-7 and without rounded numbers or a start, is `optimal` at 21,000. Exact arithmetic gives 17,000.
The third level takes all 3.5e-8 tons of the second, which has no tolerance. Without `AbsTol`, the result is right.

**Promise.** Later levels worsen a value by at most its tolerance (L2), and the answer is that of exact arithmetic (A31). The limits are within the documented margins.

**Cause.** Inferred from the values: the first limit is 4.9e-10 above its tolerance, since `compute_solution_limit` adds the tolerance to a value that has the completion margin.
The second level uses that, and `compute_tie_margin` multiplies it by 2,048. Commit f818462d also gives 21,000, so that factor may not be the only cause.

**Version 0.3.0** gives 17,000.

**An attempt.** If no excess of a level with a stated tolerance counts as a spent margin, the case no longer fails as expected. That was not examined further, had no tester, and is not applied.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`, which is expected to fail.
