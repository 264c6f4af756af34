# Cut loops in regions

**Problem.** The bound rises with the logarithm of the number of rounds: on `outsourcing` with 5,000 variables it is 366,307,
366,841, 367,210 and 367,533 after 20, 40, 80 and 160. A full-size round takes 4 to 6 s, half of it for the LP on one
machine. Further workers only separated the same point again, so the LP limited a large cluster.

**Decision.** Each region runs its own cut loop, on an LP whose objective prices the outside rows at their duals. It returns
the cuts that are active at its end, and the whole LP takes them all, violated or not.

Figures are single runs on shared 8-core machines. At 50,000 variables, two runs of one setting differ by up to 4,000 on
`consist`, 1,500 on `districts` and 600 on `outsourcing`.

## Does a region predict the whole LP?

`outsourcing`, 5,000 variables, regions of 1,000 rows, the same separators in each step, from 365,727:

| Steps a round | After 1 round | 3 | 7 | 47 |
|---|---:|---:|---:|---:|
| 1 | 365,800 | 365,979 | 366,193 | 366,540 |
| 8 | 366,038 | 366,367 | 366,576 | |

Here a step is almost worth a round. At 50,000 variables on 4 threads, 24 rounds with up to 12 steps matched 43 rounds with
2, in the same 60 s. So on few threads the loops gain little by themselves. They move the work to where it is parallel.

## What a region needs

At full size, the first version was slower on `consist` than the loop that it replaced. Regions consisted of rows with
fractional columns, so an unused arc lacked its big-M row: the LP of the region used it for free, and probing did not see its
switch. Bounds at 50,000 variables after 60 s on one thread, with the columns of outside rows kept within 0.1 of their values:

| Further rows of a region | `consist` | `districts` | `hiring` | `outsourcing` |
|---|---:|---:|---:|---:|
| None | 1,691,798 | 4,276,156 | 3,884,868 | 3,987,078 |
| Those with all columns inside | 1,713,429 | 4,277,354 | 3,885,437 | 3,987,785 |
| Those with 55% of their columns inside (chosen) | 1,716,472 | 4,277,188 | 3,884,913 | 3,987,791 |

**Wrong guess:** that a free boundary lets the solution escape every cut, so that it needs to be stiff. With rows that are 80% inside:

| Columns of outside rows | `consist` | `districts` | `hiring` | `outsourcing` |
|---|---:|---:|---:|---:|
| Free (chosen) | 1,712,982 | 4,276,009 | 3,884,877 | 3,987,521 |
| Within 0.3 of their values | 1,712,741 | 4,277,044 | 3,885,151 | 3,987,857 |
| Within 0.003 | 1,710,011 | 4,277,783 | 3,885,243 | 3,987,824 |
| Quadratic penalty of 0.4 median reduced costs | 1,709,156 | 4,274,725 | 3,884,596 | 3,985,902 |
| The same with 6 | 1,705,974 | 4,272,286 | 3,883,840 | 3,985,184 |

Also without a gain: regions of 2,000 or 10,000 rows instead of 4,000; giving a cut to every region that has most of its
columns; setting the lowest 5 or 20% of the reduced costs to 0; 250 or 1,000 iterations a step instead of 500; and sending
the cuts of the first step too.

## Too many cuts

Full-size `consist` reaches 350,000 cuts, against 100,000 before. At 50,000 variables, 12% repeated a row of the LP, and
are now refused. Dropping the cuts whose dual per entry is under 2% of the mean saves up to 12% of the nonzeros, with the same
bounds; at 10% they start to fall. Keeping short inactive cuts while they are nearly tight gained about 200 on `consist` at
5,000 variables, which is at the edge of the noise.

## Dividing the time

Independent regions cannot share a running total, so each draws its methods at random, in proportion to their recent gains. At
first zero-half cuts took all the time, probably because a violation of 0.5 overstates a cut that is replaced in the next round. A
prior share for splits raised `outsourcing` at 5,000 variables from 366,704 to 367,298 in 10 s. Crediting only cuts that
last 1 or 3 further rounds, or dividing the credit by the length, changed nothing.

## In a cluster

The logs of full-size runs showed four limits. None of them was the relay.

| Cores | Symptom | Cause | Change |
|---:|---|---|---|
| 32 | 5 threads separated, 4 of them the combiner's | A share below one thread preempts nothing, so workers missed the deadline | A base weight of 0.3; then 10 to 14 threads |
| 160 | The role moved within the first minute in both runs | Threads that sleep during serial parts counted as an overload | Half of their time does not count, and the combiner iterates while it waits |
| 160 | Up to 3 s without work after each round | Other kinds took the threads between two tasks | One task runs all rounds |
| 160 | 35 threads separated, on 47 regions | Late starts kept the measured threads, and so the regions, from growing | Two regions for each measured thread instead of 1.4 |

After these changes, `districts` had a bound of 30,952,383 after 200 s on 32 cores. On 128 cores about 30 threads separated,
and it had 30,961,532 after 120 s.

## All changes together

Full-size bounds after 600 s on 4 threads, against commit `11ac050`, with the lattice splits and the probing cuts: `consist`
gains 1.01%, `roster` 0.06%, and `outsourcing`, `hiring`, `rail`, `partition` and `connection` 0.01% or less. So on few
threads only the big-M formulations gain. On 160 cores, `outsourcing` passed the former 600 s bound after 150 s, but by then a
round gained under 0.01%. Its gap of 1.6% is not within the reach of these cuts.

The regions of a round are limited to 180, so that they pass the relay in a small part of it. A full-size model therefore uses
at most about 100 threads until its effort has doubled twice. More would need transfers between workers, or several
threads in one region.
