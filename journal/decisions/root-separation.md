# Cuts that use more cores

**Problem.** The bound of a full-size model was the same on 32 and on 1,022 cores. One process separated, with a fixed
amount of work in each round, and its separators had stopped finding much after 30 rounds.

**Decision.** Lift-and-project cuts on windows of rows, in self-contained regions that any process can separate. The
time goes to the method and window size that has recently gained most. `region-loops.md`, `lattice-splits.md` and
`probing-cuts.md` continue this entry, and overturn its last conclusion.

Figures are single runs on shared 8-core VMs, whose speed varies by a factor of 2. Two runs of the same settings differ
by up to 0.06% at 5,000 variables. `consist` at 50,000 varies by 0.5%, because its LP converges slowly.

## What has anything left

Bounds at 5,000 variables after 30 rounds, whatever they took. Each row changes the first one, unless indented.

| Separators | rail | consist | hiring | outsourcing | roster | partition | Seconds |
|---|---:|---:|---:|---:|---:|---:|---:|
| Those of 0.1.0 | 120,470 | 237,262 | 565,073 | 366,171 | 236,223 | 182,723 | 5 to 13 |
| 10 times the elimination, 5 times the zero-half | 120,486 | 237,347 | 565,255 | 366,465 | 236,544 | 182,826 | 11 to 23 |
| 6 times the local hulls, of up to twice the rows | 120,332* | 237,439* | 565,082 | 366,073* | 236,253 | 182,761 | 16 to 40 |
| Lift-and-project, 30 rows | 120,492 | 238,656 | 565,524 | 366,624 | 236,868 | 182,790 | 7 to 15 |
| Lift-and-project, 100 rows | 120,543 | 238,309 | 565,454 | 366,956 | 236,896 | 182,906 | 13 to 27 |
| - no cuts in a window | 120,498 | 238,042 | 565,950 | 366,802 | 236,896 | 182,897 | 10 to 20 |
| - - and no preference for rows near the seed | 120,503 | 237,367 | 565,219 | 366,531 | 236,876 | 182,859 | 8 to 16 |
| - cuts at 0.3 of a row's score | 120,531 | 238,965 | 566,013 | 366,969 | 236,893 | 182,913 | 9 to 18 |
| - - splits on a row's columns of one coefficient or sign | 120,543 | 239,440 | 566,252 | 366,966 | 236,893 | 182,906 | 11 to 22 |
| - - splits on the common columns of two rows | 120,548 | 239,270 | 566,234 | 366,978 | 236,885 | 182,935 | 10 to 23 |
| - - separating a cut's own split again | 120,547 | 238,762 | 565,997 | 366,947 | 236,900 | 182,918 | 9 to 19 |
| HiGHS, one thread, 60 s | 119,268 | 235,136 | 563,062 | 364,626 | 236,058 | 182,434 | |
| Best schedule that we had | 121,061 | 263,588 | 569,889 | 375,002 | 237,060 (optimal) | 183,070 (optimal) | |

\* Stopped after 40 s, in rounds 17 to 26.

- **Wrong guess:** that exact hulls of larger windows only lacked time. They add almost nothing to the same rounds.
- Cuts from sub-MIPs were not built. `large-bound.md` measured how little a window's objective proves, and block bounds
  now take the cuts of the root as rows.

## A dense tableau for the split LPs

Nine in ten of these LPs end without a cut, and the sparse dual simplex had to solve each to the end to see that. The
origin is feasible for every basis, so a primal method can keep its basis, start at 0 and stop at an objective of 1.
Bounds at 50,000 variables after 40 s on one thread:

| LP solver | rail | consist | hiring | outsourcing |
|---|---:|---:|---:|---:|
| Sparse dual simplex (commit `0e45c73`) | 1,186,241 | 1,666,650 | 3,878,666 | 3,981,258 |
| Dense primal tableau | 1,186,157 | 1,679,993 | 3,881,821 | 3,983,883 |

## Regions

Sending the whole solution to each process costs the leader bytes in proportion to the cluster. A region goes to one
process with its own cuts and values, so a round costs about one copy of the state. A region is also a problem of its
own, so a task allocates little. Bounds at 50,000 variables after 80 s on one thread, with the sparse LP solver:

| | rail | consist | hiring | outsourcing |
|---|---:|---:|---:|---:|
| The loop of 0.1.0 | 1,186,848 | 1,686,709 | 3,872,781 | 3,981,015 |
| One region | 1,187,325 | 1,688,684 | 3,884,221 | 3,985,420 |
| Regions of 4,000 rows | 1,187,300 | 1,687,339 | 3,883,947 | 3,986,066 |
| - with 0.4 instead of 1 s of separation per second of LP | 1,187,026 | 1,672,641 | 3,877,260 | 3,983,989 |

At first regions lost 6,000 on `hiring`. Greedy growth wanders off along chains and leaves thin regions. Weighting a
column by the size of the cluster when it joined, to the power of -1.2, cured that.

## Choosing the method

A cut's gain is its dual after the next round times its violation when it was added. The first version chose every
method by that rate, and was worse than the old loop (3,855,730 against 3,867,867 on `hiring` after 12 rounds): trials
of large windows used up the round before most regions had seen the cheap separators. Those now come first.

The rates give the doubling that was planned as a rule. On full-size `hiring`, windows of 24 rows have 60% of the gain
in the early rounds. By round 28 they have 4%, and those of 64 to 400 rows have 87%.

## Threads for the relaxation

Early improvements of the schedule are large, so the policy left the LP 1 of 16 threads, although dives need its cuts. It
now also gets 40% of the rate of the heuristics. In `bench/scale/recovery.py faults` on the full-size rail model with 8 threads,
the bound then rose 8 s after `resume` instead of 29 s, and 21 s after a full restart instead of 36 s. The earlier figures
are from an older commit, so other changes have a part in this.

## No gain

Each was within the noise on four formulations at 5,000 variables (15 s), or on eight at 50,000 (60 s):

- Separating a mix of the solution with 10 or 30% of earlier ones.
- Keeping short cuts without a dual for some rounds. `consist` lost, with twice the nonzeros.
- A pool age of 40 or 50 rounds instead of 8, a length limit of 200, and a parallelism limit of 0.98.
- A row slack of 1e-4 or 2e-3, three times the sums per column, and a core of 5 or 50% of a window.
- Network and cycle cuts in the regions, also on four public models. The descent stays for timtab2, where it has 58% of the gain.

So the split closure of local windows is about reached. It leaves 0.4% on `rail` and 2% on `outsourcing` at 5,000
variables, against schedules that may not be optimal.
