# Unused overtime removes the margin for a tie

**Fixed** by [the rule for the limit of a level](../decisions/level-limit.md), and its tests pass. The rest of this page describes version 0.4.0.

**Found by** the core tester.

**How it showed.** The first level is `6.666666666666667 short + 10 long + overtime`. Three short and two long shifts both have 20 hours, up to 1e-15, and
the overtime is 0. The cost is `optimal` at 600 without a start, and at 900 with the long shifts as the start. Without the term `overtime`, both are 600.
Of about 3,000 generated models of this shape, at least 49 lost such a tie without any start.

**Promise.** A start changes no answer beyond the tolerances. The known issue needs plans that differ by about the optimality tolerance; these differ by a rounding error.

**Cause.** `compute_level_limit` gives fractional costs their margin only if the level has no continuous column, as the table of margins states.
With the continuous columns at their best bounds the margin is 0, so the limit excludes a plan that is one ulp worse.

**Version 0.3.0** has it too, also without the overtime.

**Failed attempt.** The margin of a level with continuous variables was at least the relative rounding error of its integer costs, times the size of its terms: 3e-15 here. That also held between the bounds, where an exact plan had the margin 0.
Short costs got none.

With a cap of 9.99e-7 at every level, a middle level [spent the margin on a fixed charge](level_margin_forces_empty_train.md). Before another limited level with continuous variables, the cap was therefore 5e-10.
These are the models of this shape whose cost differs from that with exact fractions, among 1,000:

| Levels, digits of the cost | Models | No margin | Cap of 9.99e-7 | Cap of 5e-10 |
|---|---|---|---|---|
| Two, 8 places to 17 digits | 392 | 53 | 0 | 0 |
| Three, 12 to 17 digits | 262 | 40 | 0 | 0 |
| Three, 10 places | 76 | 12 | 0 | 6 |
| Three, 8 places | 93 | 16 | 28 | 16 |
| Two and three, 6 places | 177 | 45 | 74 | 45 |

That margin is undone, because [a middle level spent even 5e-10 on a fixed charge](cost_margin_forces_empty_train.md) without any start, where 0.3.0 is right.
It is also wrong to keep it only for the last limited level: with two levels, the second ended at 9,999.9001 instead of 10,000.

**Lead.** A margin of a few ulps, only for costs of 15 or more digits, was not tried.

**Test.** The case of this name and `rounded_cost_loses_tie_of_early_level` in `tests/numerics/cases/levels.toml`, which are expected to fail.
