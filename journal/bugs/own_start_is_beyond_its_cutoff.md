# A job's own plan, as a start, is beyond its own objective as the cutoff

**Found by** the core tester.

**How it showed.** A model of three levels with short numbers is `optimal` at 12,333.333367. With that solution as `--start` and that objective as `--cutoff`,
it ends as `cutoff`, although the start is `accepted`. With only the start it is `optimal` at 12,333.333401, which is three optimality tolerances worse than
its start. With 0.04 instead of 0.03 the first level is exact, and all three solves agree.

**Promise.** A reported objective admits its solution, `--cutoff` admits every start within it, and a start changes no answer beyond the tolerances.

**Cause.** The plan has spent the first level's margin. As a start it ends that level, since it is within the optimality tolerance, and `compute_level_limit`
adds another margin to its value. The second level spends that too, and its limit then excludes the start. Unlike in
[the known case](start_changes_optimum_of_later_level.md), no number is rounded and the plans have the same integer values.
[The empty train](level_margin_forces_empty_train.md) has the same second step.

**Version 0.3.0** gives one objective in all three solves.

**Fix.** In a job with a start, the leader optimizes the continuous variables of the level's plan. Unless that is worse, the margin counts from there. The limit still admits the plan with its stated tolerance,
and is never wider than before. The incumbent stays, because the optimized point is arbitrary at the later levels. A successor restores its limits without this step, which could exclude its plan.

| Models of 2 to 4 levels with fixed charges, solved again with their plan and objective | Before | After |
|---|---|---|
| Not `optimal`, of 1,500 with one capacity row | 81 | 0 |
| Another objective, of the same | 33 | 0 |
| Not `optimal`, of 400 with up to 60 demands and 12 depots | 54 | 0 |

**What failed.** At first only a better point counted. But an exact optimum has no margin, and the job's own plan, which ties it with a rounding error, then got one (`own_start_adds_margin_to_exact_level`).

**What lost,** by reading. The weight of 8 for each level with a margin for ties tightens only the absolute tolerance, so it fails from a value of 1,000 on. A tolerance in `compare` leaves the false `cutoff`.

**What remains.** A start whose integer values are slightly worse than the optimal ones [still moves the limit](start_changes_optimum_of_later_level.md). So does any start if the LP exceeds its time or the leader's memory.

**Cost.** One LP at each switch of a job with a start, if the level has a continuous variable off its best bound: at most 10 s, and a tenth of the remaining time.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`.
