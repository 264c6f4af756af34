# A start that has spent a margin forces an empty train

**Found by** the upgrade tester, who submitted the files of retired jobs with `--start-job`.

**How it showed.** The model of the [empty train](level_margin_forces_empty_train.md), with the rates 0.07 and 0.01, is `optimal` at 9,000. With the plan of 0.3.0 as its start,
which runs the spot train with 1.2e-9 tons, it is `optimal` at 21,000. So are 6 of the 8 pairs of rates for which 0.3.0 wrote such a plan. No number is rounded.

**Promise.** A31: a start changes no answer.

**Cause.** The start is within the optimality tolerance of the first level, so it becomes that level's best solution. `measure_spent_margin` in
`crates/solver/reformulate/src/level_ties.rs` compares the plan with that objective, and finds no spent margin. The second limit then excludes 400 unserved tons.

**Fix.** In a job with a start, the leader also optimizes the plan's continuous variables for each earlier level, and measures the spent margin from there.
A start that gains more than the optimality tolerance at the middle level [still moves its limit](start_changes_optimum_of_later_level.md).

**Result.** Of 394 models with three or four levels and short numbers, the plan of 0.3.0 as a start gave 57 a wrong train, and now 1, which was not examined.
In 5 of 53 models with [costs of 8 places](unused_overtime_removes_tie_margin.md), while those had a margin, the job's own plan as a start moved the last level beyond its tolerance. In the one examined, it lowers 12,000 by 3e-5, and both plans have a wrong train.

**Cost.** One more LP for each earlier level with a continuous variable off its best bound. The LPs of one switch share the time that the first one had.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`.

**In 0.3.0.** It gives 21,000 also without the start.
