# A start that has spent the margin of a costly level forces an empty train (open)

**Found by** the late tester, who varied the model of [an earlier fix](start_with_spent_margin_forces_empty_train.md).

**How it showed.** With a penalty of 1,000 for an unserved ton at the first level, the model is `optimal` at 9,000. With the plan of 0.3.0 as its start, it is `optimal` at 21,000.
No number is rounded, and the start gains only 4e-9 at the middle level. With a penalty of 1, the same start gives 9,000.
Of 408 models with penalties from 25 to 5,000, the plan of 0.3.0 changed 5, and a start with up to 1e-8 spot tons changed 19. The own plan of this version changed none.

**Promise.** A31: a start changes no answer. The [known limit](start_changes_optimum_of_later_level.md) is stated only for rounded numbers, or for a gain above the middle level's tolerance.

**Cause.** `measure_spent_margin` in `crates/reformulate/src/level_ties.rs` ignores an excess above `ABSOLUTE_TIE_MARGIN`, which it takes for a stated tolerance.
This start exceeds the first level's 4e7 by 1.4e-6, which is within the relative optimality tolerance.

**Not attempted.** The filter could admit an excess up to the relative tolerance. But the excess is multiplied by 2,048, and [wider margins](stated_tolerance_counts_as_spent_margin.md) have been spent on fixed charges, so that needs a fuzzing run with four levels.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`, which is expected to fail.

**In 0.3.0.** It gives 21,000 also without the start.
