# Improving the covering part of a large schedule

## Problem

After 90 s on `generate rail --variables 400000 --seed 1001` the schedule cost 10,813,000 against a
relaxation of 10,000,000. Summing costs by variable family put 650,000 of that difference in the crews
and 160,000 in the locomotives. With the locomotives fixed, the crews are a covering and partitioning
problem in seven daily parts, whose relaxation has 26,000 fractional columns for 28,700 trains.
Sub-MIPs that finish have about 1,500 columns, and had nearly stopped gaining.

The experiments use two such problems. Each figure is one run on one core.

| Problem | Rows x columns | Relaxation | Start, from sub-MIPs |
|---|---|---:|---:|
| Small: the crews of `--variables 20000 --seed 1` | 2,290 x 11,623 | 309,596 | 324,137 |
| Day: the largest day of the full model | 7,193 x 35,148 | 1,011,256 | 1,105,906 |

## Methods, on the small problem

| Method | Best | Time |
|---|---:|---:|
| Our branch and bound, 10 threads | 319,237 | 10 s |
| Simulated annealing with add-and-drop moves and adaptive row weights, 25 settings | 324,014 | 5 s |
| Sum-product message passing with reinforcement, 18 settings | about 325,100, with 3 rows uncovered | 3 s |
| Wedelin's heuristic | 321,354 to 325,141 | 0.06 to 2 s |
| Wedelin, 16 runs, each fused into the start | 319,647 | 0.3 s |
| The same, repeated | 318,632 | 5 s |

**Wrong guess:** that annealing would win because its cost is linear in the size. An uncovered row is
far cheaper than the duty that covers it, so the weights either leave 40 rows uncovered or freeze the
point.

A Wedelin row update needs only the two smallest reduced costs, so it has no branch, and 16 runs share
one pass over the matrix in SIMD lanes. A message is two values a row and one bit an entry.

## Fusion

Single runs on the day are worse than a good incumbent and leave some rows uncovered, but each is better
somewhere. Splitting the difference into connected components was not built for this: two runs differ in
1,200 of their columns, which overlap throughout. The dependence has a direction, though. Dropping a
column requires the column that takes over its row, and not the reverse. The best set that is closed
under such requirements is a minimum cut. Sixteen runs that average 1,089,400 fuse to 1,076,000.

The same holds for any row once each change toward a side is assigned to the slack or to changes away
from that side, so `Fusion` serves all methods. It also settles conflicts between threads.

## Settings, on the day, 5 to 10 s

Repeats of one setting differ by 3,000.

| Change | Result |
|---|---:|
| No discount on the incumbent's columns | 1,072,500 |
| Discount of 1%, 2% of a typical cost | 1,070,000; 1,064,100 |
| Discount of 10% (small problem) | The runs return the incumbent |
| A different discount in each lane | 1,064,700 to 1,067,900 |
| Independent lineages, fused at their ends | 1,065,900 to 1,067,500 |
| Duals from 50 sweeps instead of the relaxation | 1,061,900 against 1,061,700 to 1,064,500 |
| Dominated rows removed, same pressure | 1,103,800: 57 rows stay uncovered |
| Pressure that grows in the violated rows only | 1,060,000; 1,063,600 without the dominated rows |

The pressure at which a point settles depends on the length of the columns, so a fixed schedule fails
on another formulation. The growth by row needs no such constant.

## Other rows

- Overtime as a fixed column made the hours rows binding. All lanes violated two or three of them, and
  fusion tied distant changes together. A long row with a slack column is now a price, smoothed around
  the point where the slack starts. Together with a change in how conflicts are fused, 10,627,000
  after 32 s became 10,602,000 after 24 s at full size.
- A subgradient multiplier on a capacity row reversed all its columns at once, and back. A violated row
  now reverses its least certain column.

## At full size

From 10,813,000, ten threads reach 10,597,000 in 15 s. Regions of 150,000 to 350,000 entries, half a day
to a day, gain 1,700 to 2,000 a second; those of 20,000 entries gain 200, and sub-MIPs 350. The budgeted
flip search gained 165 at best, and was removed.

## Where it stops

On the day, 55 s end no better than 7 s: 8 settings gave 1,060,000 to 1,066,000, with up to 10,000 sweeps.
An anchor that accepts a loss of 3% of a typical cost for each replaced column, while the best point
takes its good parts, reached 1,058,800. At full size it gained 91 a second against 33, over 90 attempts
each, and was kept. All methods end 4.7% or more above the relaxation, so most of that is probably the
integrality gap.

## As a heuristic of the general search

On one thread and from nothing, one run gave rail507's optimum of 174 in 0.16 s, and 4 s on
`generate crew --duties 30000` beat 10 s of the 8-thread tree (158,651 against 158,835). So it was
scheduled among the pool's heuristics for binary problems of 40,000 entries or more. The 174 was luck:
it comes in about a quarter of the runs. Times to the proven optimum did not improve, and it was removed.

| 8 threads, median (range) over seeds | Without | With |
|---|---:|---:|
| rail507, 10 seeds | 4.1 s (1.2 to over 10) | 3.4 s (1.1 to over 10) |
| `crew --duties 10000 --seed 1004`, 4 seeds | 6.3 s (5.9 to 7.6) | 9.4 s (6.7 to over 12) |
| air05, 4 seeds | 0.52 s | 0.69 s |

Sweeping the rows in blocks of 64 or 512 neighbours, for the cache, did not change the 5 ns an entry.

## Belief propagation

Wedelin's heuristic gains nothing after about 10 s on a day, so more cores were of no use to it. These experiments use one day
of `generate rail --variables 400000` (4,222 x 24,668 without dominated rows) on one core. Figures are the change from the same
start, whose relaxation lies 5.45% lower. Repeats differ by 0.15 points.

| Method, without the capacity rows | One run from nothing | Runs fused for 20 to 40 s |
|---|---:|---:|
| Simulated annealing with swap moves, dual-based penalties and adaptive row weights, best of 48 settings | +0.24% in 20 s | -0.09% |
| Wedelin, pressure 0.3 to 0.5 | +0.11% | -1.21% |
| With an anchor that accepts losses | | -1.40% |
| And 4 or 8 anchors that attract each other, or a discount by the frequency of a column | | -1.31 to -1.52% |
| One anchor, pressure 0.55 to 0.6 | -0.16% | -1.53% |
| Sum-product at a temperature of 0.05 typical costs | +1.65% | |
| The same with messages raised to the power 0.7 | -1.03% | -1.64%, from 10 runs |

- **Wrong guess,** again: that annealing only needed a fast implementation. 80,000 sweeps end 1.4 points behind.
- The earlier sum-product failed because consecutive trains share their duties, so the rows count the same evidence several
  times. The exponent allows for that. It falls with the square root of the column length, which is a guess from two models.
- Temperatures of 0.02 and 0.08 lose 0.3 to 0.7 points; on `partition` 0.02 is best. The bandit gets two.
- At a finite temperature, a capacity row can have a plain multiplier. With those rows, 25 s gave -0.42% for the former
  Wedelin settings, -0.81% for the new ones and -1.15% for belief propagation.
- On `partition`, a run leaves 0 to 1 rows violated, against 311 for Wedelin. On `outsourcing` both leave hundreds, unless the
  discount is 0.1. On `hiring` it has to be below 0.01. So the discount now follows the share of a run that fusion accepts.
- On `ds` every setting leaves 100 or more of the 656 rows violated, or returns the start.
- In a whole schedule that was polished for 2,300 core-seconds, a day gains only 0.03 to 0.09% (Wedelin: nothing).
