# From a first-order solution to a schedule

[construction.md](construction.md) continues this entry, and replaces several of its constants and its repair.

## Problem

The dive that fixed columns in batches ([large-models.md](large-models.md)) ended 30% above the bound
from the first iterate and 12% above it from the root with cuts. The neighbourhood search then needed
minutes. It had only been run on `generate rail`, where an agency driver can take any train, and one
300 s run had found no schedule.

`bench/models/generate_weekly.py` was written to test other formulations: `partition`, `connection` and
`roster`. All tuning used seeds 1, 2 and 5 of both generators. Figures are single runs on loaded or
virtual machines, as the objective's excess over the bound of the same relaxation. At 20,000 variables
seeds differ by about 0.7 points.

## Penalties instead of fixings

An unconverged iterate cannot show that a fixing made the LP infeasible or expensive, and backtracking
over batches of thousands undoes all the good ones too. So nothing is fixed. Each integer column gets
`pull * |x - target|`, which is one more `clamp` in the proximal step, and the pulls change after every
22 to 35 iterations. A shared level rises geometrically, and each fractional column adds a weight of its
own.

| Rule (`generate rail`, 20,000 variables, 300 epochs of 50) | Excess | Fractional at the end |
|---|---:|---:|
| Fixing in batches | 12% | 0 |
| Shared level only | 1.0% | 863 |
| Own weights only | 4.4% | 86 |
| Both | 4.2% | 22 |

The same settings ended feasible at 1.3% on `partition` and 1.2% on `connection`. An evolution strategy
(47 generations of 17, all four families) then set the 20 constants. Its score was noisy and flat after
15 generations; the gain was mostly speed, and `roster` went from 89 violated rows to about 11.

| `generate rail`, 400,000 variables | Excess |
|---|---:|
| First settings, 3 rounds of cuts | 8.7% |
| Tuned, 8 rounds of cuts | 6.6% |
| Level growth of 2.5% instead of 4.3% | 6.1% |
| Epochs of 50 instead of 22 iterations | 6.0% |
| Level from 0.1, growth of 10%, no cuts (the first dive) | 12% |

- **Wrong guess:** that repeating the dive, pulled toward its last result, would converge to something
  better. Five repeats wandered between 3.9 and 4.8%. It gains only when its result is fused into the
  incumbent, as the neighbourhoods do.
- Leaving out columns with a reduced cost above 0.3 typical costs changed neither time nor quality much.
- The primal weight has to be limited. At a vertex that resists the pulls only the duals move, the usual
  update took the weight to 10^12, and the columns froze. A fixed weight gave 7.5% against 5.4%.
- With `FirstOrderSolver`, a restart evaluates the point in double precision. An engine of its own took
  an epoch at full size from 74 ms to 46 ms on 8 cores.

## The tail

`dive-working-set.md` replaces the regions of this section.

Nine tenths of the columns settle in the first 65 epochs, and the rest took 400 more. Later phases
therefore iterate only on a region around what is unsettled. That introduced three failures.

| Failure | Cause | Remedy |
|---|---|---|
| The objective jumped from 10.9 to 15 million when the region grew | A region was infeasible, and its duals diverged | Duals may move only within a radius in each phase |
| Smaller jumps remained, in 3 of 16 runs | The duals of long rows drifted without regard to the fixed columns, which all moved on release | A released column gets a weight against its reduced cost |
| Integral points that violated rows for ever | A violation was cheaper than the pulls, at the edge of that radius | The radius grows with the dual |

- A binary at 0.97 counted as settled, but gave a big-M row 50 minutes of slack, so `connection` never
  became feasible. The tolerance now shrinks with the ratio of the coefficients.
- Such a column is always pulled to its nearest, infeasible, integer. Reversing the pull of any column
  that resists cured it, but caused storms of reversals elsewhere: 19 to 21% against 13% on
  `generate rail` with a low threshold, and no end at all with 30 duties per train and only partitioning
  rows. Only columns within 0.1 of an integer are reversed now.

## The last columns

A sub-MIP gets the region of the last 100 unsettled columns and all wide ones. If it fails, the rounding
goes on. If the rounding stalls, the neighbourhood search repairs the rest, and what it is left with
matters:

| Left to the repair (`generate rail`, 400,000 variables) | Result |
|---|---|
| All integer columns rounded: 68 to 95 violated rows, flow rows among them | No schedule in 40 s, in three runs of three |
| Wide columns solved exactly: 15 to 21 violated rows | Repaired within a second |

The repair that freed all wide columns at once never applied a move, and was removed. Dives that
repeated while there was no incumbent took the threads of the repair and then discarded its point, so
they now wait until it has failed for as long as a dive takes.

## A first schedule in every case

With the steps above, full-size runs on 8 cores still failed on three of five models.

| Model | Failure | Remedy | First schedule after |
|---|---|---|---:|
| `rail`, 30 duties per train, only partitioning rows | About 3,000 columns stayed fractional for 400 epochs | The rounding may stall with up to one column in 60 unsettled, and the repair does the rest | 15 to 22 s |
| `partition` | The repair cannot balance a network that has no light engine moves | The dive resumes when the repair has failed for 1.5 s. After a phase without progress, all continuous and wide columns are free: 2 s instead of 5 to 13 s at 80,000 variables | 17 to 29 s |
| `roster` | Repairs of 16,000 entries and more took all threads | Sizes take turns by time, not by count: at 80,000 variables, from no schedule in 20 s to 1.2 s | none |

Stiffening all penalties after a phase without progress took `rail` from 438 fractional columns after
100 s to none after 44 s on one thread. It costs about one point of quality, and none of the variants
helped on `roster`.

`roster` is still open. About one train in 40 is left with locomotives of two types, and each way out
needs a cycle of type changes that the crews' qualifications must allow. A repair of 4,000 to 8,000
entries succeeds in 4 to 16% of its attempts, with a long tail. At 80,000 variables a dive with cuts left
a third as many violated rows.

At full size the repair takes 930 violated rows to about 50 in 15 s on 16 threads. About 25 of the rest
are flow rows, which it never fixes, and each resumed dive leaves new ones: no schedule in 150 s on 8
cores. Two exact solves for the flows were infeasible already in presolve, and were not kept: rounding
only the fractional consists with their link rows dropped, and freeing all consists under the fixed
types. So the iterate itself is unbalanced, probably through the limit on the duals of a region.

Commit `ea3d689` tried three things on `roster`, and was withdrawn. Single runs on 8 to 16 cores:

| Change | Result |
|---|---|
| Shortest paths cancel the violated flow rows in pairs, and may violate other rows | All 30 to 70 are balanced in 0.1 to 0.3 s |
| Repairs only in path-shaped regions, where about 90% of the successes were | The local rows can then all be repaired. Two or three fleet rows stay violated, by 1 to 8 of 263 |
| The dive starts again with a margin of 2% and more in those rows | **A schedule after 99 s.** On `partition` the same margin is infeasible, and there was none after 45 s |
| The margin only after three failed repairs, which wait longer | `roster` has none after 200 s. `partition` has one after 33 and 44 s, and none after 50 s |

Pricing the violated fleet rows for the ordinary neighbourhoods lowered none in 30 s. The margin needs a
test of feasibility first, for example the relaxation with the total as its objective.

On snp-02-004-104 the integer columns are lot sizes in badly scaled equality rows. The first-order
iterate is far from converged, every rounding is infeasible, and the tree finds the first schedule.

## Last week's plan

The warm-up of the dive pulls each used column to the plan's value. With 3% of the trains changed, on
40,000 variables:

| First schedule | Crew | Locomotives |
|---|---:|---:|
| Without the plan | 597,000 | 484,000 |
| Pull of 1 typical cost, slow schedule | 592,000 | 477,000 |
| Pull of 3 | 599,000 | 487,000 |
| A cold start after 25 s | 558,000 | 471,000 |

- **Wrong guess:** that a strong pull keeps the quality of the plan. 5% of the duties become illegal, and
  their trains can be covered only dearly unless the neighbouring duties change too. The repaired plan is
  no better than a first schedule from nothing. It comes sooner, because its dive does not wait for the
  root.

At full size, on 8 cores and from a plan at a gap of 4.6%, the gap after 45 s was 5.95% without the plan,
and 5.65, 5.93, 5.83 and 6.02% with pulls of 0.3, 1, 3 and 10. That is within the noise, so the pull of 3
stays: it is the quickest that keeps the plan. Pulling the careful dive toward the plan too gave
1,264,000 against 1,267,000 and 1,276,000 at 50,000 variables, also within the noise, and was not kept.

## Is the careful dive worth its time?

It stops the root, and on 8 cores all neighbourhoods too: at full size the gap after 70 s was 6.7% with
it and 5.4% without. At 100,000 variables, which is the share of 8 cores in a full-size run on 32, the
gaps after 60 s were 3.6 and 3.9% with it and 4.0 and 4.5% without. Starting the *first* dive after one
round of cuts made it four times slower, and gained nothing after 70 s.
