# Leaving local optima

## Problem

The full-size gaps were 3.5% on `rail`, 9.4% on `consist` and 12% on `refueling`, and nobody knew which side fell short.

Unless stated, figures come from the improvement alone on one core, on eight formulations with 50,000 variables and four starts
each. Gaps are to the fixed root bound of the start. A *rate* is the gain per second of one option relative to all, in runs that
draw the options at random for each attempt. Rates vary by about 0.2 between runs, and gaps by 0.1 to 0.5 points.

## Schedule or bound

After 150 s, runs from different dives ended far apart, and the difference was the price of their surplus vehicles:

| Formulation | Gaps of four runs | Cost of the worst over the best | Further units that cost over 3,400 each |
|---|---|---:|---:|
| `consist` | 11.1 to 13.3% | 56,600 | 10 |
| `outsourcing` | 1.9 to 3.1% | 47,600 | 9 |
| `roster` | 1.8 to 3.2% | 29,800 | 6 |
| `refueling` | 8.4 to 11.2% | 173,000 | About 16 |

So those vehicles bought nothing, and no neighbourhood removed them. A sub-MIP on all flow columns found no vehicle in 25 s on any
formulation, although on most its bound left room. In a search that had converged, 13 of 12,954 small sub-MIPs gained.

Small models show how much of a gap is certain to be the schedule's. Shunter had 8 threads for 30 to 120 s, and HiGHS one for 300 s:

| 5,000 variables | Best schedule of all runs | Best bound | Another converged schedule | HiGHS schedule; bound |
|---|---:|---:|---:|---|
| `rail` | 120,983 | The same | | 124,056; 119,523 |
| `consist` | 255,775 | 243,378 | 266,610 | 277,058; 236,456 |
| `refueling` | 405,670 | 379,111 | 421,009 | 436,531; 372,561 |

On `consist` and `refueling` a run can thus lose 4 points in its schedule, and 5 to 6.5 points are undecided. On `rail` the
gap grows with the size at equal effort for each variable: 0.35% at 5,000, 1.3 to 1.5% at 20,000, and 2.9% at 50,000, where nearly all of it is in
the crews. Long runs of very different methods end within 0.6 points of each other. That suggests that the bound falls short on `rail`, and proves nothing.

## Removing a vehicle

A station needs one vehicle fewer only if every stock arc of the week is positive. Each of the few arcs at zero takes a local change
that gains nothing by itself, so small neighbourhoods see no gradient.

| Option | Result, from converged points |
|---|---|
| Vehicle costs raised up to fourfold, and lowered again | No vehicle removed on `consist` |
| Flow rows elastic around their duals, at a rising price | 11 vehicles fewer, which all came back with the last 40 violations |
| Stock arcs may be negative at a rising price, 80 s | From 1 to 1.5 typical costs: `consist` -14,700, `districts` -21,400, `refueling` -17,500, `outsourcing` -800 and -5,100. From 0.5 or less, most runs ended infeasible |
| **The same idea, one cycle at a time** | `consist` -9,200 in 15 s; with annealing, 1.7 to 2.9 points in 150 s |

The last one runs Bellman-Ford on the residual network, with a penalty on arcs that violate something, and repairs each of those
by a sub-MIP. Its moves are small and feasible, so they merge across processes; the elastic search is feasible only at its end.

| Variant | Rate | Kept |
|---|---|---|
| Skipping cycles of under 15 or 40 arcs, whose repair usually undoes them | 0.8 to 1.4 and 0.4 to 1.0, against 1.2 to 1.9 | No |
| Vehicle costs times 1.5 or 2.5 in the search | 0.9 to 1.3 and 0.6 to 0.9, against 1.1 to 1.5 | No |
| 30 instead of 6 sub-MIPs to recover a loss | Equal | No |
| Repairs of any size | One such level took 267 of 360 thread-seconds without a gain | No |

## Annealing

An earlier test of random costs ([neighbourhood-dives.md](neighbourhood-dives.md)) ran before the descent had converged, and lost. From
converged points, 90 s of annealing alone gained 0.3 to 0.7 points on `consist`, about 0.1 on `refueling`, `outsourcing` and
`roster`, 0.1 to 0.2 on `districts`, up to 0.06 on `rail`, and nothing on `hiring` and `partition`.

| Variant | Result |
|---|---|
| One temperature for the whole model | The same gain on `consist`, but every step changes the point, so processes would conflict |
| Forcing one column to change, with a Metropolis threshold | No better than random costs at 5,000 variables |
| Regions of 1, 4 or 16 neighbourhoods | Rates of 1.7, 1.6 and 0.8 |
| Costs that pull toward the relaxation | No gain |
| A reward on stock arcs at zero | 0.7 against 1.4 |

## Throughput

The profile of a search by sub-MIPs is flat: about 20% simplex, 15 to 20% presolve, 10% allocation, 7% selection and 2% building the
subproblem. So the work went into which sub-MIPs are solved.

| Change | Rate against the alternative | Kept |
|---|---|---|
| Start at a column that this process has just changed | 1.5 to 1.8 against 0.6 to 0.75 | Yes |
| A heuristic share of 0.1 instead of 1 | About 1.1 against 0.9 | Yes |
| Depth-first search; one round of cuts instead of five | About 1.1 against 0.9; 1.05 against 0.95 | Yes |
| No columns that a fixed switch blocks | About 1.05 against 0.95 | Yes |
| No columns that mostly cover rows of fixed columns | About 1.1 against 0.9 | Yes |
| General integers within 1 of the point | 0.9 against 1.1 | No |
| The root's cuts of up to 6, 15 or 40 entries | 1.0, 1.0 and 0.9 against 1.15 | No |
| Regions that hold a few stations for the whole week | 0.2 to 0.3 | No |
| Dives on the relaxation difference | Under 0.1 | Removed |

**Wrong guess:** that the last but one would suit vehicles. It spends its size on stock arcs.

| Change to the allocation | Mean gap of 32 runs after 110 s |
|---|---:|
| None | 3.78% |
| A longer memory, and 0.3 times the exploration for alternation | 3.77% |
| **Four times the exploration for restarts, and the same for alternation** | 3.75%; `rail` 3.33 against 3.41% |
| That, and restarts without link rows and on population differences | 3.76% |
| That, and dives 2.5 times as long in restarts | 3.71%; `refueling` 7.8 against 8.3%, `rail` 3.52 against 3.33% |

A third of the restarts now have the long dive. These runs began at converged points. In a 4-thread job on `roster`, restarts then took
20 of 34 s while sub-MIPs gained 300 times as fast, so their factor now rises with the effort so far. Neither rule was measured.

Removing the restart on the whole relaxation difference seemed to cost `hiring` 0.3 points (from other starts), so it came back. A restart that goes on polishing
after it has passed its start was worse on `refueling` in four of four runs, by 0.4 to 1.1 points.

A price on the licences that locomotives use was meant to leave the crews more freedom. At 0, 0.7, 1.5 and 3% of a duty, eight `rail`
runs each ended at means of 3.38, 3.37, 3.40 and 3.38%. In 32 runs on `rail` with 20,000 variables, the mean was 2.15% with the priced
challenger and 2.16% without, so it is removed. With alternation it was 2.14%, and without 2.18%.

## Public crew models

`dolom1` and `nsr8k` bound their objective by a row, which gives every surplus column a second entry. With that row cleared and the
surplus priced, their equations are covering rows, and belief propagation takes `nsr8k` from 18,482,000 to 18,040,000 in 40 s (best
known: 17,975,000). `dolom1` then ends at 16.7 million, of which 10 million are the penalty for a 158th duty. Random factors on
the penalties did not remove it.

## What limits scaling

Full size on 28 machines with 8 cores, one run each, from the 70th to the 130th second:

| | `consist` | `rail` |
|---|---:|---:|
| Share of all threads on the incumbent; on challengers | 57%; 9% | 48%; 15% |
| Gain that the processes found | 281,000 | About 80,000 |
| Left after each had rebased it on its own newest point | 277,000 | About 79,000 |
| Decrease of the incumbent | 166,000 | 48,000 |

Duplicates and conflicts between processes thus cost 40%, and stale snapshots almost nothing, except for belief propagation on
whole days, which lost nearly all of its gain. With 32 one-thread processes on a model of 50,000 variables, which is as dense, up
to nine tenths were duplicates. But a new dive was polished within 3 s there, and then nothing gained for 7 s, until the next dive. So
regions assigned to processes would save seconds, and were not built. **The limit is the serial path:** the first careful dive on `rail`
arrived after 87 s on 224 cores, no sooner than on 32.

| Fault found in those runs | Change |
|---|---|
| A challenger ended as soon as it was ahead. At a lead of 35, fusion took a few parts, and the rest was lost | It continues until the incumbent resembles it |
| Its first evaluation came before the first exchange of a large group | The first effort follows the threads of the group |
| The head of a group was the process of the relaxation, with a tenth of its threads on the improvement | The head is another process, and keeps one thread |
| Until the first attempt of a new size ended, all threads drew it with a factor of up to 12 | The factor falls with the thread count |

The gain of these four was not measured separately.

## Whole jobs

The other kinds of task changed too between `11ac050` and these builds. Each figure is one run.

| Model | Threads, seconds | `11ac050` | After |
|---|---|---:|---:|
| `consist`, full size | 32, 300 | 9.35% (at `4ce555b`) | 5.68%, with a bound about 2% higher |
| `consist`, 50,000 | 4, 50 | 10.25% | 8.63% |
| `districts` | 4, 50 | 2.79% | 2.04% |
| `outsourcing` | 4, 50 | 2.61% | 2.38% |
| `partition` | 4, 50 | 0.95% | 0.83% |
| `refueling` | 4, 50 | 7.49% | 7.45% |
| `connection` | 4, 50 | 0.20% | 0.21% |
| `hiring` | 4, 50 | 1.11% | 1.26% |
| `roster` | 4, 50 | 1.64% | 2.49% |
| `rail`, three models of 50,000 | 4, 50 | 3.99, 3.42, 3.07% | 3.60, 3.96, 3.12% |
| `dolom1` | 4, 50 | 28.4 million | 8.7 million; other seeds 7.7 and 13.4 |
| `nsr8k` | 4, 50 | 18,277,359 | 17,996,425 |
| `ivu52` | 4, 50 | 481.4 | 482.4 |
| `ds` | 4, 50 | 230 | 237 |

Six further runs on those `rail` models had a mean of 3.52%, against 3.59% for version 0.1.0. At full size, 32 cores reached 3.73% in 300 s
before the change to leading challengers, and 3.59% after it.

## Open

- `rail` with 20,000 variables reached 485,871, 486,642 and 486,472 in 120 to 280 s on 8 threads. The last run gained nothing in its final 100 s.
- On `consist` with 5,000 variables the tree takes nine tenths of the threads, and the schedule stays 4% above the best known.
- A cycle changes one commodity. Exchanging a vehicle of one type for another takes a dive.

