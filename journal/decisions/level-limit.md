# The limit of an objective level

**Problem.** The limit was the level's activity at the rounded solution, plus 1,000 times that solution's residuals. It was too tight for large duals and for tiny residuals, which left
the next level empty. It was too wide if terms cancel, or near 0. And it kept only one of several plans that tie in the numbers of the file.

**Rule.** The limit is the reported objective, which is that of the unrounded vertex, plus five times what a completion may gain from violations.
[objectives.md](../../docs/user/objectives.md#method) lists the margins for ties.

## Options

Failing models among 1,469 of `tests/numerics/generators/levels.py`, each solved without and with a start. These runs had no margin for ties, except where it is named.

| Variant | Not optimal | Level worsened | Spurious row | Tie lost | Start matters |
|---|---|---|---|---|---|
| 0.3.0 | 66 | 59 | 5 | 105 | 23 |
| **The reported objective and the gain of a completion** | 0 | 0 | 5 | 79 | 14 |
| An exact completion in the leader, which took 3.6 s for a job of 0.3 s | 0 | 0 | 1 | 105 | 21 |
| The optimality tolerance for every level | 0 | 0 | 30 | 78 | 5 |
| The allowances of all violated rows | 1 | 22 | 34 | 82 | 22 |
| The completion in the numbers of the file | 0 | 164 | 33 | 1 | 2 |

A later level spends any margin on continuous variables. So the margin for ties applies only where allowances can separate integer values. For a violation, it also
would add a tiny violated row. Counting the allowance of every violated row gave 20 such models in 2,000, against 4; leaving out one row, and rows that the margin
cannot cover whole, removed most of them.

## Result

Of 9,838 models with an exact optimum, from the seeds 700,000 to 709,999, with 3 s for each solve:

| Fault | 0.3.0 | Now | Why some remain |
|---|---|---|---|
| Not `optimal` | 375 | 1 | A time limit |
| The plan worsens a level beyond its tolerance | 342 | 0 | |
| Relaxed rows change the answer of a feasible model | 12 | 2 | Seed 703,008 has the tolerance 0, and its plan violates a row by 1e-15, which the acceptance test allows. Seed 705,929 differs by exactly the optimality tolerance. |
| A tie in the numbers of the file is lost | 725 | 283 | The allowances differ by more than the optimality tolerance |
| A start changes the last level | 158 | 17 | Those examined have plans that differ by about the tolerance of the proof |
| A level beats its exact optimum | 295 | 498 | Never the first level. A later one spends the margin for ties. |
| A level is worse than its exact optimum | 21 | 32 | Only third levels. In those examined, the margin let the second level improve. |
| A row has a tiny needless violation | 39 | 31 | A later level spends the margin |

## Later runs

The seeds from 1,710,000 on found [a tiny violation that changed a feasible model](../bugs/tiny_violation_changes_optimum_of_feasible_model.md). After that fix, the 9,874 models from 1,830,000 on gave:

| Not optimal | Worsened | Feasible changed | Tie lost | Start matters | Better | Worse | Spurious row |
|---|---|---|---|---|---|---|---|
| 1, [since fixed](../bugs/unreduced_search_misses_lattice_of_large_level.md) | 0 | 0 | 286 | 21 | 444 | 52 | 23 |

The 9,856 models from 1,950,000 on, with both fixes, had none that is not optimal or worsened, and [one changed answer](../bugs/tiny_violation_of_blend_lowers_optimum.md).

**Better and worse.** The fuzzer's reference has no margin on a limit, and charges a row from its canonical side. So each of the 977 such models of the first two runs was solved again, with and without its start, and compared with two exact optima
under the [charged sides](../../docs/user/guarantees.md#relaxed-rows): with each earlier level limited to its reported value and stated tolerance, and to that plus the optimality tolerance. Every level lay between them, within its own tolerance.
Both counts therefore come from the margin for ties, which 0.3.0 lacked, and 6 of the worse ones, at the first level, from the charged side.

**The seeds from 3,100,000 and 3,110,000,** 2,500 each, gave 30 worse models and 11 with a spurious row. None is a new bug. The audit checker confirms the levels and limits of all 41, with one timeout in 269 exact searches.

| Count | Category | Cause |
|---|---|---|
| 24 | Worse, at the third level | The margin for ties admits a plan that is better at the second level |
| 6 | The same, as in seed 3,112,466 | A row of only integer variables is charged from the file's side, so more plans tie at the violation, and one is better at the second level |
| 11 | Spurious row | A later level spends the margin, or moves violation between rows. The total exceeds the level's value by at most 5e-7 |

**The two changed answers of the earlier run.** In seed 705,929 the start is 1e-6 above the optimum, which is the optimality tolerance, and the fuzzer's binary comparison exceeds that by a rounding error.
In seed 703,008, with the tolerance 0, the plan misses a row by 1e-15, which is within the rounding error of any solution.
