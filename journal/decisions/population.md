# A population of solutions

## Problem

One incumbent that all threads polish freezes. `generate rail --variables 20000 --seed 1` stood at 486,029 from 115 s on, and the
full size gained 0.03% between 600 and 1,700 s.

Unless stated, figures are gaps to a fixed root bound after 80 to 150 s on one core, with the improvement alone, on models of
20,000 variables. They start from the planted solution, or from a quick dive for `rail`. Each is one run, and a range covers the runs
of one design with different seeds or minor settings. Machines differ by a factor of 2.

## What each step gained

| Design | `consist` | `hiring` | `outsourcing` | `rail` |
|---|---:|---:|---:|---:|
| Start | 33.3% | 9.1% | 12.2% | 5.3% |
| The former neighbourhoods and the relaxation difference | 16.4 to 17.6% | 3.3 to 3.8% | 3.8 to 4.6% | 2.4 to 2.5% |
| Sizes open whatever the smaller ones gain | 15.0 to 17.0% | 1.3 to 3.1% | 2.0 to 5.7% | 1.7 to 2.4% |
| Repaired dives, dives on differences, belief propagation | 10.9% | 2.8% | 2.1% | 2.5% |
| Restarts, and their solutions as donors | 8.3 to 13.0% | 0.8 to 1.1% | 2.2 to 3.2% | 1.8 to 2.4% |
| Fixed shares for exploration, which the full size needs | 10.7 to 12.5% | 1.1 to 1.2% | 2.1 to 2.5% | 2.0 to 2.3% |
| Alternation | 8.2 to 11.4% | Not run | 1.9 to 2.5% | 1.7 to 2.0% |

The spread in the second row had one cause: whether a dive on a whole network had happened to beat the polished point. A restart
polishes the dive before it is compared. On a part of the relaxation difference it gained almost nothing at full size, so that
series starts with the whole difference.

## Alternation

In a polished full-size schedule the locomotives cost 27,000 more than in the relaxation, and the crews 410,000. No method
improves the crews of a day by 0.1% while the locomotives are fixed. With the licence rows elastic at 70 each, 779 violations save 133,000.

| Rising prices on the link rows | Result |
|---|---|
| Whole model, 20,000 variables, from 70 or 140 | 486,200 to 488,700 in 7 runs, against 487,700 to 489,100 in 6 without |
| From 8 to 25 | 488,400 to 491,200: too much is torn up |
| Whole model, full size, 2,400 core-seconds | 10,390,000 and 10,398,000, against 10,377,000 without |
| Regions of 12,000 to 768,000 entries alone, full size | A fifth to a half of the gain of the other methods |

Regions were kept, because they run in parallel, and the bandit can drop them. **Wrong guess:** that the 133,000 were within reach.
Much of it is licences that no locomotive plan can avoid.

## Challengers

| Rule | What happened on the full-size `rail`, 4 workers with 8 threads |
|---|---|
| Each process polishes its own dives | Dives that started at 10,466,000 were given up against an incumbent that had started at 10,549,000 and had four times the threads |
| A group polishes one dive | A dive passes the incumbent within 10 to 30 s, if it does |
| It keeps 75% of the time while it leads all earlier ones | One took 1,300 core-seconds to come within 0.04% of the incumbent. The share now falls to 20% after four doublings |
| The incumbent is a donor from the start | Copying its parts is the fastest gain, and nested searches ended within 0.01% of it. It is now withheld at first |

The priced challenger passed the incumbent on the joined model, `hiring` and `outsourcing`, but took threads from it meanwhile. At equal
time, one run each, the joined model was the same (0.80% against 0.81%) and `rail` worse (4.38% against 4.09%). It now starts only after a
stall, and **no gain from it has been measured.**

Seeds used to be the worst of at most 12 random columns. On `dolom1` a few penalty columns hold most of the cost. With up to 3,000 samples,
45 s took 28.4 million to 10.1, 10.7 and 21.7 million, against 26.7 million with 100.

## Whole jobs

`generate rail --variables 400000` with all task kinds, on four 8-core machines, one run each. The other kinds changed between these runs
too, and repeats differ by about 0.1 points.

| Improvement | Gap at 120 s | 300 s | 420 s | 600 s |
|---|---:|---:|---:|---:|
| Restarts and belief propagation; challengers in each process | 4.20% | 3.61% | 3.51% | |
| Fixed shares for exploration | 4.42% | 3.62% | 3.54% | |
| One challenger for the group, and alternation | 4.38% | 3.75% | 3.64% | 3.59% |
| Less time for methods that do not gain, and for late challengers | 4.11% | 3.70% | 3.53% | 3.42% |
| A base weight of 0.35 instead of 0.1 | 4.06% | 3.59% | 3.48% | 3.42% |
| The same with one 8-thread and 24 one-thread workers | 4.17% | | | |
| The same on eight 8-core machines | 3.97% | 3.61% | 3.51% | |

So at 32 cores the group challenger gains nothing measurable. It is kept because a challenger of one process falls further behind as the
cluster grows. The schedule still gains 0.05 to 0.1% in the last three minutes. The improvement had 39 to 46% of the threads in the first 300 s
of the last two four-worker runs, and no dive that ended after 120 s passed the incumbent in that time.

On `generate rail --variables 20000`, 8 threads reach 487,152 to 488,795 in 40 s with four seeds, against 487,677 to 490,933 for version 0.1.0.
In 450 s, three seeds reach 485,434, 485,833 and 486,339.

## Open at that time

[local-optima.md](local-optima.md) continues from here.

- **64 cores are no better than 32 on `rail`.** Merging is not the cause: after 120 s the workers found gains of 44,500, and the incumbent
  fell by 44,700. The head of the group spent only a tenth of its threads on the improvement, which may delay challengers.
- `dolom1` ends at 15 to 27 million after 60 s on 8 threads, where one run of version 0.1.0 reached 7.7 million. Its penalty columns seem to need
  simplex dives on the whole model. `ds` ends at 174 to 241, against an optimum of 93.5.
