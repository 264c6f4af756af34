# Levels with equal tolerances lose a tie, and pay a fixed charge

**Fixed** by [the rule for the limit of a level](../decisions/level-limit.md), and its tests pass. The rest of this page describes version 0.4.0.

**Found by** the tolerance tester, in a comparison of 2,042 random models with exact fractions.

**How it showed.** Two levels have the same `AbsTol`, cost and coefficient in a shared capacity. The later one gains exactly its own tolerance from the earlier one, so the plan without its train lies on its limit.
That plan costs 4,000, but the job is `optimal` at 22,000. Without `AbsTol`, it gives 4,000.

**Promise.** Later levels may worsen a value by `AbsTol` (L2), and the answer is that of exact arithmetic (A31). The limits are within the documented margins.

**Cause.** The earlier limit exceeds its tolerance by a rounding margin, which lowers the later level's value: it is 9.999999989999989 for `AbsTol=1e-8`. `compute_solution_limit` takes the larger of the tolerance
and the tie margin, not their sum, so the limit stays below 10. This is from reading the code. Before commit 82a79e84, the tie margin was the larger one for such small tolerances.

**Version 0.3.0** and the previous commit give 4,000 for the first case. They give 22,000 for the second, which has `AbsTol=1e-3`.

**An attempt.** With the sum of the tolerance and the tie margin, `equal_tolerances_lose_tie` passes, but the case of two levels still fails. It is not applied, because it had no tester, and wider margins have caused several regressions.

**Test.** The cases `equal_tolerances_lose_tie` and `equal_tolerances_lose_tie_of_two_levels` in `tests/numerics/cases/levels.toml`, which are expected to fail.
