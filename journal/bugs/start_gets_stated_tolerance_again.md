# A start gets a stated tolerance again, which gives a false cutoff

**Fixed** by [the rule for the limit of a level](../decisions/level-limit.md), and its tests pass. The rest of this page describes version 0.4.0.

**Found by** the tolerance tester, in 8 of 2,042 random models that the previous commit and version 0.3.0 solve consistently. 11 more have it, of which 10 also did in the previous commit.

**How it showed.** A model of four levels with `AbsTol=9e-7` is `optimal` at 31,000. With that solution as `--start`, it is `optimal` at 40,000. With `--cutoff 31000` in addition, it ends as `cutoff`.
Without `AbsTol`, all three solves agree.

**Promise.** A reported objective admits its solution (A15), and a start changes no answer (A31).

**Cause.** The start has used the second level's tolerance, and is within its optimality tolerance, so it ends that level. `compute_level_limit` adds the tolerance to the start's activity (`lowest_limit`).
The third level gains 2.2e-5 instead of 1.1e-5, which exceeds its optimality tolerance, and its limit excludes the start. Before commit 82a79e84, a wider margin gave 40,000 without a start too.

**Version 0.3.0** gives 40,000 in all three solves. It has a false `cutoff` for other models of this kind.

**A failed attempt.** With `lowest_limit` as the start's activity, without the tolerance, the case still fails.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`, which is expected to fail.
