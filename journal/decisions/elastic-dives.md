# Dives for crew models with side constraints

## Problem

After 120 s on 4 threads, dolom1 was 153% above its optimum and ds 166%. A cover with a million columns had no solution after 80 s.

dolom1 and dc1c choose about 170 duties from 10,000. A second cover of a trip costs 0.5% of a duty. dolom1 also has 90 depot limits whose slacks cost up to 2,500 duties.
The penalty dive stalls there with 250 fractional columns, and its repair then buys those slacks: 147 million against an optimum of 6.61.

## Decision

The slacks become prices on the rows, which leaves only binary columns, and duals in a box. A step frees 30 to 150 duties around the rows that lose most against the
relaxation, and dives: 50 iterations of PDHG on the three cheapest columns of each row, then a fifth of the relaxation's columns are fixed. A step takes 10 to 30 ms.

Single runs on one loaded thread, as the distance from the optimum:

| Variant | dolom1 | dc1c |
|---|---:|---:|
| One dive at the true prices | 895 million | 2.2% |
| Neighbourhoods at the true prices, 5 s | 47 million | 1.4% |
| Row-weighting local search from that dive, 5 settings, up to 4 s | 292 million | 2.2% |
| Neighbourhoods with weights that start near the duals and rise in violated rows, best of 99 and 94 settings, 4 s | 0.6% | 0.4% |
| The same, median of those settings | Infeasible or far off | 1.5% |
| Tuned, two seeds, 20 s | 0.2%, 0.4% | 0.9%, 0.9% |

- **Weights are the gain.** At the true prices the duals of a first-order method are far too slow, so each dive ends by violating another row at 1,000 typical costs.
- **Presolve hides the slacks.** It subtracts covering equations from the depot rows, which then hold dozens of slacks. A first version ignored such rows, and reported 0.2% for a model without its side
  constraints. The equations are now added back.
- **No setting suits both models.** A primal weight of 0.8 finds a first solution of dolom1 1.4 times sooner than 0.4, and dc1c ends better with 0.2. Each run draws one.
  One of three runs of dolom1 has a solution within 6 s, so several threads help through their variety.
- Neighbourhoods of at least 30 duties beat those from 12 or 15. A discount of 0.05 typical costs times the squared value beat 0.2 and 0.4.
- Fixing first the columns of heavy rows, and fixing all columns near 1 at once, gained nothing.
- The first dive on `generate pairings --trips 4000` ends 1.9% above the bound, 3.2 s after the start of the search.

**Wrong guess:** that a weighting local search would finish what the dive leaves. On dc1c it wandered among points with 188 to 196 duties, where the dive has 178. Its weights first decayed in proportion to the
violated rows, which made them oscillate faster than the columns could follow. A constant decay cured that, but not the quality. It was not kept.

## The share of the threads

The claim first decayed with the job's age, and the other dives went first. On dolom1 the search then started after 4 to 10 s and got under one thread, and the job ended at 11.6 million after 30 s.
It now decays with the search's own thread-seconds, and the job has 6.62 million after 30 s. A trial of 10 thread-seconds for every model slowed `sppaa04` from about 1 s to 2 s, so the trial is
proportional to the gap.

On line planning (blp-ar98, nsrand-ipx) the search ends 16 to 38% above the optimum, so it needs 60% of the rows to have a demand.

## ds

`partition-search.md` continues this section.

ds partitions 656 rows by 67,000 columns. Its relaxation has 57 and its optimum 93.5; an uncovered row costs 8.26, and the whole solver reaches 250 to 300.

| Method | Best |
|---|---:|
| These dives, 48 settings of 6 s | 426 |
| Row-weighting local search, 4 s | No gain on the first dive's 1,316 |
| A beam search for the columns that leave each open row the most alternatives, 4 settings of 17 to 25 s | 425 |

The beam search loses only 5 rows among the first 500, and 35 among the rest. Untried: exact cover on neighbourhoods with bit sets and moves on plateaus, and 4-flip neighbourhoods.

## Whole jobs

Single runs with default options on 4 threads of a loaded machine, with a seed that tuning did not use. HiGHS accepted the solutions of the first five. nsr8k and t1722 were set aside before tuning.

| Model | Seconds | Objective | Above the best known value | Proven gap |
|---|---:|---:|---:|---:|
| dolom1 | 60 | 6,620,117 | 0.16% | 0.73% |
| dc1c | 60 | 1,779,759 | 0.67% | 0.96% |
| `generate pairings --trips 4000 --seed 7` | 30 | 1,791 | | 1.40%; 2.81% after 11 s |
| ds | 120 | 247.3 | 164% | 76% |
| triptim3 | 90 | 15.007 | 10.9% | 9.9% |
| nsr8k | 60 | 18,131,645 | 0.87% | 3.31% |
| t1722 | 60 | 116,252 | 6.7% | 11.9% |

dc1c and the two set-aside models gained little or nothing: 8 threads had 1,779,792, 18,090,948 and 117,175 without these dives. triptim3 does not have their structure, and depends on luck:
another seed on an earlier commit was 0.04% above its best known value after 56 s. Its first solution came after 24 to 26 s in both runs, against 2 s in the previous release. The cause is not known.
