# A start changed the optimum of a later level

**Fixed** by [the rule for the limit of a level](../decisions/level-limit.md), and its tests pass. The rest of this page describes version 0.4.0.

**Found by** the planner tester.

**How it showed.** All plans had 14.833334 hours in the numbers of the file. The second level was `optimal` at 200 without a start, and at 5,100 with one.

**Cause.** Each tight row gains 4.99e-7, so the plans differed by less than the optimality tolerance, and any of them could end the level. The limit was much tighter than that proof.

**Fix.** If allowances can separate the plans of a level, its limit adds the optimality tolerance. With rounded numbers the level is also proven to 1.25e-7, so that the limit does not follow the start: see [the limit of a level](../decisions/level-limit.md).

**What failed.** The margin alone passes two crews, but not four: a start two allowances above the optimum moved the limit by two. A weight of 1,024 for all levels would make a proof enumerate allowances of 1e-8.

**What remains.** From a value of 500 on, the relative tolerance of 1e-9 exceeds one allowance. A start can then decide whether a plan between one and two tolerances above the optimum is admitted.

**A tighter proof only moves that threshold.** With a constant of -601 in the level, which leaves only the absolute tolerance, the four crews give 1,100 with and without the start. But no positive tolerance t of the proof removes the dependence:

1. Take plans whose values at the level rise in steps below t, and whose later cost falls with each step. In the model M(j), a hard subproblem excludes the plans before j.
2. In M(j), a start can end the level at plan j + 1. The proof need not decide whether plan j exists, so the limit is the one that M(j + 1) gets for its optimum.
3. If the start changes nothing, the limits of M(j) and M(j + 1) therefore admit the same later plans, and so do all, by induction.
4. But each limit lies between its level's value and that value plus the optimality tolerance.

So a limit is independent of the start only if its level is proven exactly. Certified bounds in binary64 cannot do that for a level with continuous variables.
Both answers are optimal under their stored limits, which is what [objectives.md](../../docs/user/objectives.md#method) promises.

**The second reader's verdict.** The induction needs arbitrarily small steps, while the test has steps of 4.99e-7, and the weight of 8 tightens only the absolute tolerance. So a tighter relative one might be a fix.

**That attempt failed.** A prototype divided `relative_gap`, also that of sub-MIPs, and the relative tie of two plans. These are the costs of the crew model without a start, and then with three starts:

| Crews, hours of a duty, cost of an hour | Level | Unchanged | Divided by 8 | Divided by 1e6 |
|---|---|---|---|---|
| 4, 150.416667, 1 (the test) | 602 | 1,100; **400** to 1,100 | 1,100 | 1,100 |
| 12, 150.416667, 1 | 1,805 | 26,400; **15,900** to 26,400 | 26,400 | 26,400 |
| 12, 450.416667, 1 | 5,405 | 1,900; **1,200** to 1,900 | 1,900; **1,200** to 1,900 | 1,900 |
| 12, 7.416667, 0.2 | 18 | 1,900; **1,200** to 1,900 | The same | The same |

The divisor 8 passes the test, and moves the threshold from 500 to 4,000. The last line fails with any divisor: a step is the allowance times a cost of the level, so steps are arbitrarily small, as the induction assumes.
Of 1,973 models of the level fuzzer, from seed 4,100,000, a start changed 4 without the divisor 8, and 5 with it. The prototype was undone.

**Counting the margin from the best completion of the start** [fixes a job's own plan as the start](own_start_is_beyond_its_cutoff.md). Both open cases still fail with it, because their starts have other integer values.

**A tester's lead** is the same. Seed 2,568 of the level fuzzer has nearly dependent equations, so its cost falls by about 1e12 for each unit of violation. A start that is 5e-10 above the least violation lowers it from 3,224 to 2,469.
The exact search of the audit checker confirms both as optimal under their stored limits.

**Test.** The case of this name, and `start_changes_limit_of_rounded_level`, in `tests/numerics/cases/levels.toml`. `start_changes_limit_of_large_level` and `start_changes_limit_of_level_with_small_costs`, which is that last line, are expected to fail.
