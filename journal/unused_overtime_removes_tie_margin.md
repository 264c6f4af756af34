# Unused overtime removes the margin for a tie

**Found by** the core tester.

**How it showed.** The first level is `6.666666666666667 short + 10 long + overtime`. Three short and two long shifts both have 20 hours, up to 1e-15, and
the overtime is 0. The cost is `optimal` at 600 without a start, and at 900 with the long shifts as the start. Without the term `overtime`, both are 600.
Of about 3,000 generated models of this shape, at least 49 lost such a tie without any start.

**Promise.** A start changes no answer beyond the tolerances. The known issue needs plans that differ by about the optimality tolerance; these differ by a rounding error.

**Cause.** `compute_level_limit` gives fractional costs their margin only if the level has no continuous column, as the table of margins states.
With the continuous columns at their best bounds the margin is 0, so the limit excludes a plan that is one ulp worse.

**Version 0.3.0** has it too, also without the overtime.

**Fix.** The margin of a level with continuous variables is at least the relative rounding error of its integer costs, times the size of its terms: 3e-15 here. That also holds between the bounds, where an exact plan had the margin 0.
Short costs get none, so their plans stay exact.

**What failed.** With a cap of 9.99e-7 at every level, a middle level [spent the margin on a fixed charge](level_margin_forces_empty_train.md). Before another limited level with continuous variables, the cap is therefore 5e-10.
These are the models of this shape whose cost differs from that with exact fractions, among 1,000:

| Levels, digits of the cost | Models | Before | Cap of 9.99e-7 | Now |
|---|---|---|---|---|
| Two, 8 places to 17 digits | 392 | 53 | 0 | 0 |
| Three, 12 to 17 digits | 262 | 40 | 0 | 0 |
| Three, 10 places | 76 | 12 | 0 | 6 |
| Three, 8 places | 93 | 16 | 28 | 16 |
| Two and three, 6 places | 177 | 45 | 74 | 45 |

**What remains.** The ties beyond the cap. In the 6 models with 10 places, the job's own plan as a start changes the cost.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`. `rounded_cost_loses_tie_of_early_level` is expected to fail.
