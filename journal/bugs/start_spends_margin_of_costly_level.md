# A start that has spent the margin of a costly level forces an empty train

**Fixed** by [the rule for the limit of a level](../decisions/level-limit.md), and its tests pass. The rest of this page describes version 0.4.0.

**Found by** the late tester, who varied the model of [an earlier fix](start_with_spent_margin_forces_empty_train.md).

**How it showed.** With a penalty of 1,000 for an unserved ton at the first level, the model is `optimal` at 9,000. With the plan of 0.3.0 as its start, it is `optimal` at 21,000.
No number is rounded, and the start gains only 4e-9 at the middle level. With a penalty of 1, the same start gives 9,000.
Of 408 models with penalties from 25 to 5,000, the plan of 0.3.0 changed 5, and a start with up to 1e-8 spot tons changed 19. The own plan of this version changed none.

**Promise.** A31: a start changes no answer. The [known limit](start_changes_optimum_of_later_level.md) is stated only for rounded numbers, or for a gain above the middle level's tolerance.

**Cause.** `measure_spent_margin` in `crates/solver/reformulate/src/level_ties.rs` ignores an excess above `ABSOLUTE_TIE_MARGIN`, which it takes for a stated tolerance.
This start exceeds the first level's 4e7 by 1.4e-6, which is within the relative optimality tolerance.

**A failed attempt.** In `measure_spent_margin`, the upper limit of the excess became `(RELATIVE_TIE_MARGIN * (best / level.scale).abs()).max(ABSOLUTE_TIE_MARGIN)`.
The case passed, as did the rest of `tests/numerics`. But a model of four levels with an `AbsTol` of 1e-6 or 2e-6 and a first level from 10,000 on went from 27,000 to 32,000, in 8 of 25 variants.
A stated tolerance that is used in full is exceeded by a rounding error, and the whole excess is then multiplied by 2,048.

**A second failed attempt.** It keeps that limit, and returns `then_some(excess - tolerance)` instead of `then_some(excess)`.
The case passes, as does the rest of `tests/numerics`. The model of four levels gives 27,000 in all 35 variants, with an `AbsTol` from 0 to 1e-4 and a first level from 0 to 1e7.
On 300 new models of a fuzzer for levels, each count of deviations from the oracle is unchanged. The 408 models above and the Rust tests were not run.
But the costly-level tester found that it makes 6 of 603 models wrong without a start, such as 23,000 for 6,000, while it repairs 52 with a start. Each one that was inspected has a stated tolerance
at a large first level, whose limit lies 1e-9 above that tolerance. Using the wider limit only without a stated tolerance was not tried.
Both attempts were first built together with [that for large integers](side_above_exact_integers_is_rounded.md).

**Test.** The case of this name in `tests/numerics/cases/levels.toml`, which is expected to fail.

**In 0.3.0.** It gives 21,000 also without the start.
