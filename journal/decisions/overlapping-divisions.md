# More bound in each round of cuts

**Problem.** A round costs 1.5 to 2 s of LP on one machine, however large the cluster is. The first four had 1, 3, 5 and 9 steps a region, and the combiner ran them itself.
On few threads the opposite held: a region had time for one step, and spent it on the three base methods.

**Decision.** A cluster separates with all workers from the first round, with more steps and up to eight overlapping divisions of two region sizes. After the first round,
the scores choose every method. Split windows contract paths, and zero-half cuts also use blocks of 2,000 rows.

Figures are single runs on a machine whose cores differed in speed by up to a factor of 2.

## What idle cores can buy

`consist` with 50,000 variables and no time limit for the regions, 800 iterations a round. The bound approaches about 1,720,000.

| Regions of 1,500 rows | Round 3 | Round 5 | Core-seconds of separation |
|---|---:|---:|---:|
| `round^1.6` steps (before) | 1,662,667 | 1,693,127 | 83 for 6 rounds |
| - three times the separation in each step | 1,666,004 | 1,695,474 | 162 for 6 rounds |
| - three divisions | 1,678,951 | 1,708,131 | 182 |
| `4 round^1.2` steps (chosen) | 1,683,489 | 1,704,362 | 183 |
| - regions of 700 rows | 1,680,295 | 1,705,075 | 184 |
| - 2 instead of 5 times the LP time for the methods (3 was chosen) | 1,679,369 | 1,701,308 | 109 for 6 rounds |

Steps and divisions both pay, and more separation of one point does not. Three rounds of rail03 from -887.1, with one thread for each region:

| Divisions | Seconds a region | Regions | Bound | Cuts |
|---|---:|---:|---:|---:|
| One of 4,000 rows | 2.5 | 12 | -884.78 | 26,000 |
| Four of 1,500 | 2.5 | 112 | -883.47 | 64,000 |
| Two of 4,000 | 5 | 24 | -883.58 | 41,000 |

rail03 needs large regions, and `consist` only fast steps, so the sizes alternate. The number of divisions follows their yield of cuts.

**Wrong guess:** that 350,000 cuts from overlapping divisions had weakened the bound of rail03, so that merged cuts need a selection. The primal weight had run away
([dual-polishing.md](dual-polishing.md)), which probably gave most cuts a dual. With a stable weight, overlap gains.

## The first methods of a region

On `consist`, the base methods gained 2,100 in round 7 with 0.56 s, and in round 8 single-row probing hulls gained 6,100 with 0.33 s. Bounds after 24 s on one thread, at 50,000 variables:

| | `consist` | `hiring` | `refueling` | `rail` | rail01 | bab6 |
|---|---:|---:|---:|---:|---:|---:|
| Base methods first in every round | 1,677,321 | 3,866,793 | 4,909,164 | 1,185,307 | -71.67 | -289,514 |
| Only in the first round (chosen) | 1,687,480 | 3,880,778 | 4,910,661 | 1,185,657 | -72.99 | -289,853 |
| - time by the power 1.6 of the gains | 1,694,135 | 3,873,976 | 4,910,802 | 1,186,364 | -73.92 | -290,284 |

The two track allocation models lose about one round.

## Long paths

A tight row with two fractional columns of equal weight ties them together. Split windows treat such a class as one column, and the multipliers of its rows follow from its spanning tree.
The gain of four rounds with 3 s of separation each (two with 10 s on rail03); two runs of one setting differ by about a fifth:

| | rail03 | bab6 | `rail` | `consist` |
|---|---:|---:|---:|---:|
| Before | 3.4 | 1,833 | 585 | 7,400 |
| Contracted windows | 2.8 | 2,520 | 727 | 6,775 |
| - zero-half blocks of 2,000 instead of 500 rows | 4.1 | 1,737 | 733 | 5,397 |

Contraction is at the edge of the noise. The large blocks became a method of their own, which earns its time, in place of split windows of 800 rows.

## A limited boundary

On rail03, the Lagrangian of a region rose by at most 0.03 in a dozen steps, while the whole LP gained over 1 from the cuts of eleven regions. Several regions ran out of cuts. So their LPs
evade the cuts through the boundary at no cost, and drift to points that the whole LP never reaches. The integer columns of outside rows now stay within 0.1 of their values, in the LP only.

| Gain of the bound | Free | 0.3 | 0.1 (chosen) | 0.03 to 0.05 | 0.01 | 0.001 |
|---|---:|---:|---:|---:|---:|---:|
| `consist`, three rounds of 6 steps with fixed methods | 36,022 | 38,588 | 39,826 | 38,966 | | |
| rail03 from -887.1, three rounds of 2 s | 2.42 | | 2.74 | | 2.72 | 2.00 |
| rail03 from -883.4, two rounds of 14 steps | 0.98 | | | 2.27 | | |

The limited runs also damp the primal weight of the region, which was not measured apart. After 20 s on one thread, rail01 and `rail` were slightly ahead, and `hiring`, `refueling` and
`outsourcing` within 0.02%. [region-loops.md](region-loops.md) had found no gain from such a limit; its regions may have had too few steps to drift. This change came after the run below.

## On 1,000 cores

One run each of commit `649badcc` on 125 workers with 8 threads, against commit `14d0dfcf`. It also has the polished duals and a new placement of the threads, so this does not separate their gains.

| | rail03 | `consist`, seed 41 |
|---|---|---|
| Gap after 40 s | 1.43%, before 4.09% | 3.52%, before 6.86% |
| Gap after 60 s | 1.10%, before 2.68% | 2.89%, before 6.25% |
| A late round: LP with dividing and rebuilding; separation | 1.6 s; 5.1 s | 4.8 s; 8.4 s |
| Threads that separate | About 620 | About 700 |
| Cuts; nonzeros | 309,000; 6.0 million | 600,000; 11.4 million |

On `consist` the LP is now the serial limit, at 4 ms an iteration. Its first round ran 12,900 iterations for a lag of 1%, which the first cuts make irrelevant; it now has 3,700.
The primal weight could only fall during a separation, and ended at 35 where one machine has 80; a settled one is now restored. Neither change has run on a cluster.

## Whole jobs on 8 threads

These gains do not reach a job on one small machine in its first minute. With the code of `64c77665` on a loaded machine, the construction claimed 5 to 7 threads and the LP got 1 to 3. The first useful bound came
after about 43 s on both rail03 and `consist`, where the LP alone needs 3 to 7 s on 8 threads. After 110 s the bounds were -890.7 and 9,776,955, and the gaps 18% and 21%, mostly from the schedules.

With three one-thread workers that each live for 30 to 60 s, full-size `rail` had a bound after 11 s and 9,923,055 after 120 s. An earlier run had none after 360 s.

## What failed

| Idea | Result |
|---|---|
| All violated facets of a small integer hull at once, by the double description method with the probing tree as the oracle (commit `1b004bf8`) | With these hulls alone, 1,688,541 against 1,687,625 after 12 steps, in 16% more time. With splits of 24 rows too, 1,705,246 against 1,705,472 |
| The hulls of all arcs in advance | Not built. Those hulls alone level off near 1,690,000, so most of the remaining gain needs their combination with splits |
| Thinning the merged cuts of three divisions, on `consist` with 20,000 variables | Refusing nearly equal ones saved 2 to 4% of the nonzeros. Dropping three quarters of the old ones by their duals saved 9%. The bound stayed within 0.01%. Most cuts of an LP are new, and only it can tell which are needed |
| One region for the whole support of rail03, from -880.4 | 0.37 to 0.64 in three rounds, against 0.38 for eleven regions in the same time |
| Keeping all cuts while they have under a quarter of the model's nonzeros | No gain on neos-873061, bab6, rail01 or `refueling` |
| Keeping cuts of up to 30 entries with a slack of up to 0.25 | 7% more gain in five rounds of `consist`, with 83% more nonzeros |
| 250 instead of 500 iterations in a step | The same bounds on `consist` and `refueling`; rail01 was behind for most of its run |
