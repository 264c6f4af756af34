# The limit of an objective level

**Problem.** With two levels, duties of 8.166667 hours and no option, version 0.4.0 was `optimal` at 3,700 where the optimum is 1,800. Each tight row gains its allowance, so the first level
preferred plans with many tight rows, and its limit excluded the optimum. Eight known issues had this cause, or its twin: a level gains from the margin of an earlier limit, and the last level pays a train for 1e-6 tons.
Each earlier fix had added a line to a table of margins, or a weight (8, 1,024, and a factor of 2,048). Commit d8c2bbeb is the last release with them.

**Rule.** A value that has gained from an allowance or a margin never sets a limit. [objectives.md](../../docs/user/objectives.md#method) states it. The code is in
`reformulate` (`completion_problem.rs`, `level_limit.rs`) and in `search` (`completion/levels.rs`). The model of a later level stores each limit without its margin as the *literal side* of that row,
so the ledger is unchanged, and old log entries replay as they did.

## Options

All runs were on two cores of a shared machine. The counts are of models, each solved without and with a start.

**The margin.** An emulation from outside had proposed `max(1e-6, 1e-15 * the terms)` for every level. With an exact completion, the margin is needed only for ties of rounded numbers, and later levels spend it:
on a violation, it adds a violated row of 1e-6 to the report. Of 588 models with an exact optimum (seeds 9,300,000 to 9,300,599):

| Margin | Tie lost | A start matters | Needless violated row |
|---|---|---|---|
| 0.4.0 | 16 | 3 | 3 |
| 1e-6 for every level with continuous variables | 0 | 1 | 41 |
| 1e-6 if the model has allowances or the level rounded costs | 0 | 4 | 19 |
| 1e-6 only for rounded costs | 0 | 4 | 6 |
| **9.99e-7 if the completion has a rounded number, and 4.9e-10 for a violation** | 0 | 0 | 7 |

The remaining needless rows spend the difference between the literal and the canonical violation, up to 6.4e-6. With exactly 1e-6, a job's own plan as a start lies on the optimality tolerance, and passed it by 1e-14 in 1 of 1,385 models.

**How a later LP keeps an earlier optimum.** Fixing the columns with a nonzero dual value needs a threshold, and a false nonzero silently widens the limit. A row at the binary64 optimum is safe, but
its last digit times a dual value is a gain: 1e-15 of 40,000 tons at a ratio of 35,000 exceeds any margin. So the row has a fixed column for the rest of the unrounded optimum, and a slack of 1e-21.
That slack must stay within the earlier limit. Otherwise a big-M of 1e9 turned it into a limit that no exact point meets (seed 9,300,528).

**Integer values that need an allowance.** Falling back to the canonical sides would give every row its gain again, because of one inconsistent flow or one rounded fixing. A first stage minimizes the use of the allowances instead.

**Wrong guess: the literal value is always near.** In a homogeneous system with long numbers (seed 1,000,111), the canonical optimum is 57 and its literal completion 11,767. Such allowances break no tie,
so a gain of over 0.1% keeps them. That threshold first counted the largest cost too. A penalty of 1e9 on a margin of 1e-7 then raised a level from -2 to 98, in 6 of 9,000 seeds.

**A plan at 0.** The refined LP can end at 3e-13 although a point at 0 exists, and rows amplified that limit to 0.7% of the cost. A worse optimum now counts only with a certificate, or from rational arithmetic.

## Result

`python -m differential.levels --first-seed 13000000 --seed-count 10000`, on seeds that no change had seen: 9,988 models have an exact optimum, and each is solved three times.
No last level is over 0.1% above that optimum, and no earlier one beyond its margin, apart from plans that need allowances. Eight models fail another check:

| Count | Fault | Cause |
|---|---|---|
| 6 | `cutoff`, for the job's own plan as a start with its objective as the cutoff | The first job had ended a level within its optimality tolerance, and the second proves a better value. Version 0.4.0 does so on 3 of them |
| 1 | With `--feasibility-tolerance 0`, a violation of 1e-14 gives a cheaper plan than the feasible model has | A known issue, also in 0.4.0 |
| 1 | No result after 100 s, and no processor time used (seed 13,007,641, with its start) | Unknown. The machine had a load of 90, and it did not repeat. That incremental build also crashed in `free` at each exit, unlike other builds of the same code |

Of 831 audit exports from seed 1,000,000 on, the checker's rational completion refuted no limit.

## Cost

[The benchmarks](../../docs/benchmarks/interface.md#level-limits) have the figures. On one connected LP of 266,000 columns, the second completion takes 1.4 times as long as the search of that level with fixed integers.
Its limit row is dense, and it has no presolve. Components without a cost are skipped, and so is one whose costs are at their best bounds.

## What remains

- The completion runs on the leader, on one thread and from a slack basis. It belongs on a worker, with the basis of the level's search.
- Plans that differ at a level by less than its optimality tolerance tie or not, depending on the plan that ends the search. An `AbsTol` below 1e-6 provokes that.
- If the completion of an unproven level times out, and that plan is proven later, its limit stays.
- The audit checker's completion is rational, so it leaves the limit of a large rounded model unconfirmed.

## Versions up to 0.4.0

**Problem.** The limit was the level's activity at the rounded solution, plus 1,000 times that solution's residuals. It was too tight for large duals and for tiny residuals, which left
the next level empty. It was too wide if terms cancel, or near 0. And it kept only one of several plans that tie in the numbers of the file.

**Rule.** The limit is the reported objective, which is that of the unrounded vertex, plus five times what a completion may gain from violations.
A table of six margins covered ties.

### Options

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

### Result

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

### Later runs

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
