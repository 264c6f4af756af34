# The margin of a level forces an empty train

**Fixed** by [the rule for the limit of a level](../decisions/level-limit.md), and its tests pass. The rest of this page describes version 0.4.0.

**Found by** the core tester.

**How it showed.** Three levels: unserved contract tons, unserved spot tons, cost. The contract traffic needs all 25 wagons, so the lexicographic optimum
runs one train for 9,000. The job is `optimal` at 21,000 with that bound: it also runs the spot train, with 1.2e-6 tons. No start, option or rounded number
is needed (0.03 and 0.0125 wagons per ton). With 0.04 instead of 0.03 the first level is exact, and the cost is 9,000.

**Promise.** A file has one optimum, and an answer that differs from the rational solver is wrong. A level is optimized among the solutions that keep the
values of the earlier ones. [objectives.md](../../docs/user/objectives.md#method) promises optimality only under the stored limits, which holds here, but the effect
that it names is a continuous variable 1e-6 from its best value. Here a margin makes the last level *worse* than the exact optimum, by a fixed charge.

**Cause.** `compute_level_limit` gives the first level a margin: 5e-7 for an inexact solution, or the optimality tolerance beside an allowance. The second
level spends it, for which it needs `train_spot = 1`. Its gain exceeds its own margin whenever the coefficients amplify it, or the first level has the larger
value. Its limit then excludes every plan without that train, the exact optimum included.

[level-limit.md](../decisions/level-limit.md) counts such third levels among its fuzzed models.

**Version 0.3.0** gives 9,000 for both variants of the case. It has the same effect from its smaller margins with other numbers, such as 0.03 and 0.01.

**Fix,** for levels without a margin for ties. The earlier margin has to be much smaller than the later one.

- In a model with integer variables, a level with continuous costs gets the weight 1,024 if another limited one follows. Its margin is then at most 5e-10, as that of a violation.
- A limit adds 2,048 times what its plan has spent of earlier margins, up to the optimality tolerance.

These are the models with a wrong train, among 1,500 with one capacity row and random rates, weights and sizes:

| Levels and numbers | Models | Before | After |
|---|---|---|---|
| Three, short | 642 | 42 | 0 |
| Four, short | 209 | 27 | 0 |
| Three, rounded | 247 | 33 | 33 |
| Four, rounded | 88 | 31 | 31 |

Of 110 such models with short numbers from other seeds, 0.3.0 had 27 wrong. On 1,968 models of the level fuzzer, from seed 7,100,000, no count changed by more than 1.

**What remains.** With an allowance, the first level needs its margin of 9.99e-7 for [ties](start_changes_optimum_of_later_level.md), and no limit may exceed its level's value by more than 1e-6. So any gain above that margin
excludes the plan without the train. One row cannot offer a margin to integer variables and withhold it from continuous ones, and without such margins [the fuzzer loses 725 ties instead of 283](../decisions/level-limit.md).
By reading, short numbers still fail if the coefficients amplify a margin over 2,048 times, if a cost exceeds 1e6, or if two levels in turn amplify it.

**Cost.** A weighted level is proven to 1e-9 instead of 1e-6, or to 1e-9 of its value. 400 models with up to 60 demands and 12 depots took 11.4 s instead of 12.3 s.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`. `tie_margin_forces_empty_train` is expected to fail.
