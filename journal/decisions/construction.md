# A first schedule whatever the formulation

## Problem

One dive and a local sub-MIP repair ([diving.md](diving.md)) gave no schedule on `roster`, `consist`, `hiring`,
rail01, rail03 and triptim3, and needed minutes on `outsourcing`.

Figures are single runs on one thread of a loaded or virtual machine, at 50,000 variables unless stated. "Excess"
is over the objective of the relaxation that the run started from. Work is in visits of matrix entries, about
25 million a second.

## Ejection chains

A surplus and a shortage of locomotives lie further apart than a sub-MIP reaches. The plan was a min-cost flow on
detected networks. A best-first search over sequences of moves, in which each row is expanded only a few times,
is the same shortest path without any detection, and also flips the switches and choices on its way. No separate
flow solver, feasibility pump or relax-and-fix was built, so none of those was measured.

| By itself, from the rounded relaxation | Violated rows | Result |
|---|---:|---|
| `rail` | 5,503 | Feasible in 0.15 s, excess 36% |
| `hiring` | 3,906 | 0.33 s, 21% |
| `outsourcing` | 3,676 | 0.64 s, 42% |
| `integrated` | 985 | 1.75 s, 3.9% |
| buildingenergy | 12,308 | 0.05 s, 1.4% |
| `connection`, `partition`, `roster`, `consist` | 1,740 to 3,141 | 20 to 50 rows stay violated |

| Change | Gain by itself |
|---|---|
| Depth-first order within buckets of priority, which saves undoing moves | Half the work on `hiring` and `outsourcing` |
| Repairing the oldest open row first | `connection`: feasible in 2 million, against 33 rows left. No order won everywhere, so each search draws one |
| Weight 0.1 on rows with continuous columns | 143 against 301 rows left on the mileage model below |
| Expanding all open flow rows; no limit on expansions; a limit for each local minimum | None |
| Weights that rise by 2 instead of 0.25 | rail01 feasible from the origin in 7 million; worse on the mileage model. Later attempts draw the increment |
| Heavy equations, repaired first, as in rip-up and reroute | Better on rail01, worse on rail03 and the mileage model. Not kept |
| Holding budgets at their level, and releasing them in steps | None |

- **Wrong guess:** that the last rows needed a deeper search for exchanges of two locomotive types. With the
  fleet and other long capacity rows removed, the unchanged search made `partition`, `roster`, `consist` and
  `integrated` feasible in 2 to 14 million. A repair uses about one more locomotive for each six to eight violated
  rows, and the relaxation leaves none.

## Margins

So the dive keeps a margin in each budget.

| Margin | Result |
|---|---|
| Hard, about 6% | `roster` feasible in 4 of 4 runs, against 3 of 4, and `consist` with its objective in 2 of 2, against 0 of 2. On `partition` it is infeasible, and the dive never settles |
| Growing with the square root of the fleet | Too small at full size, because the violated rows grow linearly |
| Elastic, at a high price | Works on `partition` too. Chosen |

A margin of about 6% raised the excess of `integrated` at full size from 1.2 to 4.1%, so dives that start after the
first solution keep 0.5%, and more only after such a dive has failed. With a fixed limit of 1%, full-size `roster`
kept its first schedule, at a gap of 88%, for 95 s.

## The dive

Its constants had been fitted to four formulations. Three regressions over 700 to 1,200 random settings each, and
single changes, gave:

| Change | Gain by itself |
|---|---|
| Penalties may stiffen without the limit of 8 | `consist`: feasible, against 1,717 unsettled columns |
| Switches rounded by their share of the flow | `consist`: 114 against 529 violated rows; `roster`: 42 against 77 |
| No region fixes flows | `integrated`: excess 0.8% against 5.7% |
| The primal weight rises with the penalties | Full-size `partition`: 3 against 30 rows left; `integrated`: 0 against 18 |
| Magnitudes from the integer columns instead of geometric scaling | Mileage model: 599 against 4,625 unsettled columns. The previous change had frozen its binary columns |
| No objective | The first solutions of triptim3 and rocI-4-11; full-size `consist` after 23 s with a margin |
| Cuts in the relaxation | `outsourcing`: 5% above that relaxation, against 19% above the one without |

Not kept:

- **Sums of neighbouring flow rows** as redundant rows, like the coarse levels of a multigrid method. They cured
  the imbalances that `integrated` hides in small violations, but the higher primal weight did too, at no cost.
- **Lowering each big M to the flow of the relaxation.** No gain in the regression.
- **Ignoring fractions below the tolerance**, and **reversals relative to the level**: `consist` was left with
  several times as many violated rows.
- **A higher primal weight after phases that end integral but infeasible.** No gain on rail03 or at full size.
- **Penalties that rise faster.** The duals fall behind, and more rows stay violated.

## The portfolio

- Repairs that waited long on their last rows took most of the time on full-size `partition`, where another second
  of the dive gave an easier point. With a repair limited by the time of the dive before it, among other changes,
  the first schedule came after 24 s instead of 41 s on 8 cores.
- On rail03 the early relaxation looks nearly integral, at -1,390 against an optimum of -867, because about 30 rows
  are violated and their duals are still growing. No setting of the dive cured that in 72 runs. A dive whose repairs
  do not improve now starts again with a warm-up four times as long, which leaves 1 to 6 rows. **Wrong guess:** that
  this warm-up diverged, and needed damping; it was converging.
- The first iterates of the root show no budgets, so dives wait for its first round.
- Two more formulations were written late, to look for overfitting: consist patterns with big-M duty times, and
  maintenance routing with a continuous mileage flow. The first worked. The second exposed the scaling fault
  above, and that repairs which were still progressing were discarded; hence the continuation. Its routing
  part, with 30,000 variables, then had a solution after 25 s on 4 threads. **At full size it has none after 150 s on 8.**

## Polishing by chains

A chain that starts with a cost-saving move, and prices its open rows by the duals, is a search along flow cycles.

| Excess | After the dive | After about 0.7 s | After 5 s |
|---|---:|---:|---:|
| `consist` | 27.1% | 22.2% | 21.3% |
| `hiring` | 7.9% | 5.5% | 5.4% |
| `rail` | 10.3% | 9.1% | 9.0% |
| `outsourcing` | 10.9% | 10.3% | 10.2% |

The feasibility dive leaves every train of `roster` to its slack, at 144 million against a bound of 17 million. The
neighbourhoods took that to 141 million in a minute, and searches of 300 entries gained 0.5%. Searches of 1,200 to
12,000 entries reach 29 million in 50 s, so short passes no longer end the descent at a large gap.

On the models of the table, searches six times as long gained another 0.3 to 1 point. Simulated annealing on these moves gained under 1 point in four times as long.

## Last week's plan

Chains repair the full-size plan (6,213 violated rows) within 3 s of presolve, at a gap of 12%. On 8 cores the gap
then reached 5.9% after 65 s, against 6.5% after 78 s without the plan, and 4.9 against 5.2% after 100 s. At 100,000
variables one seed was faster with the plan and one slower. Discounts of 0.03 to 0.3 typical costs on the
incumbent's columns in later dives changed nothing. Below 7% the time is that of the cuts and one careful dive,
which the plan does not shorten.

## Where it ended

Full size, one process on 8 cores, with the `solve` example of `search`; times include reading and presolve. Nothing
here ran on 32 cores.

| Model | Presolved after | First solution |
|---|---:|---:|
| `hiring`, `outsourcing`, `rail` | 5 to 7 s | 8, 11 and 16 s |
| `integrated`, seeds 1 and 7 | 6 to 10 s | 16 and 13 s; 31 and 24 s before slow repairs had a timeout |
| `consist` | 4 s | 19 to 25 s |
| `connection` | 17 s | 22 s |
| `partition`, four runs | 15 to 18 s | 28 to 32 s; 48 s on two workers of 4 threads |
| `roster`, four runs | About 7 s | 37 to 66 s |
| rail01, triptim3 | 1 s | 4 and 7 s |
| rail03, three runs | 3 to 6 s | 50, 59 and 85 s |

The gaps were 0.21% on `integrated` after 120 s, and 11.0% on `consist` and 3.7% on `roster` after 300 s. On `roster`,
most dives with the objective still end 2 to 20 rows short, so its gap stays above 30% for the first 100 s.

## Held-out formulations

Run for the first time after all tuning, on 4 x 8 cores with two seeds: `held_out_a` had a schedule after 110 and 198 s,
and `held_out_b` after 73 s and not in 300 s. The eight tuning formulations take 9 to 44 s. We expected a portfolio to carry over
better than that.
