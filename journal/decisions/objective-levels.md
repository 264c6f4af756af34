# Objective levels in place of the default penalty

**Problem.** `--relax-rows` without a penalty promised the least violation, and then the least cost, through one weight. No finite weight
does that for every model: a fixed charge of 500,000 can avoid a violation of 1e-5. Choosing the weight took 552 lines, LP and MIP solves inside the
coordinator's request handler, and a wall-clock timeout. It still left an avoidable violation above 50,000 nonzeros, and its size stalled small models.
`--gap 0.03` also applied to the weighted sum, so it said almost nothing about the cost.

## Structure

| Option | Verdict |
|---|---|
| A parent job with one child for each level | Needs several running jobs and cascading commands, which do not exist |
| One tree with a vector objective | Every bound, cutoff and presolve rule assumes a scalar |
| Phases of one job that discard the earlier tree | A model whose second level is trivial would end at once with an unproven first level, and a resume with a longer limit could never lower the violation |
| **Phases of one job, with each other level suspended** | Chosen. A suspended level is a whole `Job`, so a new field belongs to one level unless it is listed as shared. The audit export gets each level's tree for free |

Each level is an ordinary model blob, so workers needed no new logic. But three of their messages named only the job: the presolve result,
its failure, and the offer of a solution. A late presolve result of the first level would have become that of the second. They now name the run, and each
command of a search carries its run to the ledger. A fence by the order of the scheduler's proposals would have missed the presolve result, which has its own connection.

The ledger only stores levels and switches between them. A task of the leader decides when, so that rule can change without a new data format.

## The row of an earlier level

An accepted solution may violate rows by rounding error, so its value can lie just below the exact optimum, and a row at that value can exclude every exact point.
A constant margin of 1e-9 would be spent by the next level, and give plans such as 6.999999997. The margin is therefore 1,000 times the
solution's own residuals, at most 1e-9 of the value. It is 0 for an exact solution, for integer columns, and for a violation of 0.
That rule left levels empty, and [another one](level-limit.md) replaces it.

A fractional violation is weighted by 1,024. Otherwise the absolute optimality tolerance would call a violation of 9e-7 optimal where 0 is possible.

## Quality at equal time

Three threads on a machine that other builds kept at 1 to 3 times its cores, so single runs vary widely. The penalty is the release build of d1d5aa71.
Levels are builds with assertions, except the second run of the last column and its third at full size. Each entry is violation / cost in thousands, for one run.
The rail models are `generate rail` with the seeds 11 and 12 and no leases. The integrated one has 32,182 columns, and 75% of its fleet limits.

| Model, rows, time | Penalty | Levels alone | With a weight for `Improve` | And with the guide |
|---|---|---|---|---|
| Rail 20,000, `power_*`, 30 s | 12554 / 410, 12557 / 401, 12554 / 394 | 12560 / 2036 | 12604 / 406 | 12551 / 399, 12603 / 393 |
| Rail 20,000, `fleet_*`, 30 s | 18 / 461, 18 / 459, 18 / 460 | 19 / 461 | 18 / 473 | 18 / 463, 18 / 472 |
| The same, feasible, `power_*` | 0 / 493, 0 / 490, 0 / 494 | 0 / 488 | 0 / 487 | 0 / 484, 0 / 487 |
| Rail 50,000, `power_*`, 60 s | 35749 / 1250, 35849 / 1101, 35757 / 1185 | 35865 / 4364 | 35797 / 1102 | 35975 / 1111, 35996 / 1097 |
| Integrated, `limit_class*`, 30 s | 3 / 1416 in all three | 4 / 1413 | 4 / 1414 | 3 / 1417, 3 / 1416 |
| The same, feasible | 0 / 1410 in all three | 0 / 1410 | 0 / 1410 | 0 / 1410 in both |
| `fleet_shortage_400k`, `limit_class*`, 240 s | 35 / 16478, 33 / 16412 | | 66 / 16132, 62 / 16097 | 43 / 16639, 52 / 16605, 64 / 16645 |

On the feasible models the first level took 0.8 to 2.9 s. The weekly example with `--gap 0.03` takes 0.4 s either way, and with `fleet_*` 0.2 s instead of 5 to 6 s.

**The second level did not improve its start.** That plan ignores the cost, and was five times too expensive. The first guess was that the new dense row
blocks the neighbourhoods. In fact `Improve` had 2% of the weight beside a poor incumbent, never got one of three threads, and so never showed a gain, while the dives failed on the tight row.
Once it ran, it took 6 s. Later levels now give it a weight of 5 while the gap is above 50%, falling to 0 at 20%.

**The first level needs costs.** At full size the pure violation reached only 271 and 206 in half the time; the lower figures in the table are the second level's doing.
Without costs the relaxation is so degenerate that a dive ended with 179,810 unsettled columns.

| Remedy | Result |
|---|---|
| Random small costs, which need no second search | No solution in 110 s, and 100,392 unsettled columns |
| The weighted sum as a visible first level | Not built: `levels[0]` would mean different things for different models |
| **A guide: a weighted search that only hands solutions to the level** | The last column. Its weight is a heuristic, and its bound is dropped |

**Still open.** At full size the violation remains worse in all three runs. The first solution came after 71 to 147 s, against 50 s, as the load rose, and the guide gets only 80% of the time.
The guide solves nearly the model that the penalty gave, so a run on an idle machine should separate these causes. A level whose guide takes over half of a limit
gets no search of its own, and reports only the bound 0. The guide's bound cannot replace that without a range of the costs.

The model of `test_default_penalty_stalls_wide_integers` passed once, and was wrongly taken as fixed. Four seeds all end as `optimal`, but the first level needs
8 to 26 s and 17,000 to 41,000 nodes, against the test's 10 s. Its violation is a multiple of 0.1, which the continuous slacks hide. Integer slacks in that unit are untried.

## Checks

400 random models with up to four objectives, weights, tolerances, continuous columns and relaxed rows agree with Gurobi 13 within 1e-5. On one model with two objectives of equal priority and
the tolerances 1 and 3, Gurobi's result fits their maximum, and CPLEX 22.2's fits their sum. Shunter takes the maximum.
