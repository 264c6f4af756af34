# Strength on one machine

## Problem

The work in [root-strength.md](root-strength.md) followed the losses of single tuning models, and the held-out models did not gain.
This time I started from an audit and a profile of 113 public models, and kept a change only for its mean effect.

## Audit

| Component | Finding |
|---|---|
| Presolve, 76 models | Relative to HiGHS: 1.05 times the rows, 1.00 the columns and 1.03 the nonzeros. Nonzero cancellation and all multi-row coefficient tightening were missing. |
| Root cuts, 47 models | At least as strong as those of both HiGHS and SCIP (12 s each) on 30. But they multiplied the nonzeros by 2.25. 60% of the loop is the LP, so running its own separators in parallel would gain little. |
| Thread time, first 20 s of 85 models | Nodes 23%, strong branching 11%, local roots 3%. Improvement tasks 16%, the tree's sub-MIPs 9%, construction 6%, dives 4%, cut loops 9%, first-order root 8%. |
| Generated models of 0.8 to 8 million nonzeros | No superlinear step, but gaps of 50 to 99% after 25 s: before the simplex root, the tree had no heuristic with an objective. |

One fault showed only in the logs. The cut loop stops when its provisional tree is far ahead, and it read the first-order root's
bound as that of the tree. So on larger models it stopped at once: at 9% of the gap on neos-3656078-kumeu, where the first-order root had 92%.

## Method

One seed moves a solve by a factor of 1.5, so a comparison of two binaries on 56 models resolves about 10%. I therefore switched 6 to 13
changes on at random in each run, in complementary pairs, and regressed the logarithms with one constant per model. 224 runs (8
threads, 25 s) then give each change's own effect. "Time" is over the models that some run solves, and "gap" over the others. The
standard errors are 6 to 9 points for the time and 8 to 14 for the gap, so most single effects are within two of them, and the
sum of those that I kept overstates the gain.

| Change | Time | Gap | Kept |
|---|---:|---:|---|
| Cut score: efficacy over length to the power 0.75, not 0.25 | -29% | -7% | Yes |
| The power 1.25, not 0.75 | -7% | -5% | Yes |
| 400 rounds, not 100 | -15% | -10% | Yes |
| Parallelism limit 0.8, not 0.5 | -8% | +5% | 0.75 |
| Cuts no longer than the longest row, or 100 plus 3% of the columns (two experiments) | -5%, -2% | -5%, -12% | Yes |
| Three threads run slow separators for the first loop | -8% | +2% | Yes |
| One thread does so for every loop | -7% | -27% | Yes |
| Five threads for the first; two for the others | -1%; +4% | +1%; 0% | No |
| A loop hands over after 2.5 s of work, not 30 s | +1% | -14% | 3 s |
| Restart during the first loop at 40% fixed (two experiments) | +6%, -9% | -12%, -6% | Yes |
| The provisional tree survives small gains (two) | -9%, -3% | 0%, -2% | Yes |
| The cut race assumes 70% of the true gap | -5% | -8% | Yes |
| Tree weight +1.5 (two) | -14%, -9% | -3%, -11% | While it leads |
| A further +3 | +1% | +12% | No |
| A fifth of the weight for the other roots beside a tree | -17% | -14% | While it leads |
| The new presolve reductions | -6% | -9% | Yes |
| Dives from tree nodes (two) | -11%, +6% | +15%, -12% | Yes |
| Equal weight for dives and sub-MIPs | -9% | -6% | Yes |
| End the loop when its second half promises no speedup | +20% | -9% | No |
| Remove the cuts with the least dual value per nonzero | +3% | -3% | No |
| Slack cuts stay 5 rounds; 1 round | +6%; +7% | +17%; -5% | No |
| Four times the separation work; a third of the nonzeros per round | +5%; 0% | +1%; +1% | No |
| Short Gomory cuts only; a score for costly columns | +8%; +9% | -5%; -8% | No |
| Sub-MIP budgets times 5; times 1/3 | +3%; +8% | +14%; -2% | No |
| Charge heuristics their wall time | +11% | -6% | No |
| Conflict search under assumed objective limits, to raise the bound | +6% | -1% | No |
| Dives that continue as a sub-MIP after a conflict | +2% | +10% | No |
| The cut race also charges for binding rows | 0% | +14% | No |
| The tree's further weight falls while the improvement gains (24 models) | +21% (error 20) | -13% | Yes |
| Tabu search on all models (two) | +1%, -1% | +10%, +13% | Large ones only |

My main wrong guess was that the dense cuts should be stopped or removed afterwards. Not selecting them is what pays, because
each dense cut makes the later tableau rows dense too.

## Separators on other threads

Lift-and-project had been dropped because it took 2 to 25 times the time of the loop. On other threads it costs the loop nothing. With
three threads' time and a delay of one round, 1.5 s of the loop closed 58.7% of the gap instead of 52.6% on 21 models
(neos-3024952-loue 52 to 79%, neos-4954672-berkel 55 to 66%), at equal size. Windows without earlier cuts reached 55.7%.

## Presolve

Rows x columns, or nonzeros, with each reduction alone:

| Reduction | Largest effects |
|---|---|
| Activities with set packing rows | 30n20b8 8,028 to 4,780 columns; net12 and neos-3216931-puriri 13% fewer rows |
| Nonzero cancellation | dolom1 1,833 to 1,115 rows; bab5 138,557 to 85,225 nonzeros; neos-3083819-nubu 468 to 233 rows |
| Big-M values from probing | 6 to 7% fewer rows on two models |
| More clique merging | comp07-2idx 21,182 to 16,949 rows; bnatt500 6,906 to 5,460 |
| Hulls of 2,048 points, not 256 | neos-3656078-kumeu 14,305 to 11,018 rows; the LP of neos-3381206-awhea rises from 415 to 452.25 (optimum 453) |

More passes of probing, and bounds of continuous columns from it, changed no model by 1.5%. Eight times its budget changed five of 77, and
doubled the presolve of air05. Fifty times the symmetry work changed four, so I did not rewrite that search.

## Heuristics for large models

Single runs of 60 s on 8 threads.

- Tabu search: better on 10 of 14 models, among them generated ones for clique partitioning (-1,342 to -1,848) and job shops (131,290 to 67,131).
- Rounding the first-order solution: neos-873061 reached 119.6 in 15 s on 3 threads, against 129.9 in 60 s on 8 (optimum 113.7).
  It first ran only on threads that the policy left to the tree, which was almost never, so it now goes ahead of the other tasks.

## Models that had become slower than in 0.1.0

- eil33-2 (32 rows, 4,516 columns) had three causes. Sparse cuts multiplied its rows by 5.6, which the cut race did not count. Conflict
  analysis on rows of 1,350 entries took 28% of the time. And one RINS sub-MIP ran for 40 times its estimated work. The first two fixes
  took 3 threads from 19 s (with the first alone) to 6 s; 0.1.0 takes 4 s.
- ns1952667 and peg-solitaire-a3 are feasibility problems on which construction had 60 to 70% of the threads. Both were solved in both
  runs with the tabu search and the larger tree weight, but in the final run neither was.
- thor50dday lost its network cuts when slow nodes deferred the simplex root: the bound was 88% below the optimum instead of 20%.

## Result

With the changes to branching and the simplex, the tuning models went from 32 solved to 41, and the 39 held-out ones from 18 to 21. But
the five that I had looked at account for two of those three: the other 34 went from 16 to 17. So the gain again carried over only weakly.

Four large tuning models ended with a far worse gap than before, in single runs: rail03 (16 to 71%), neos-4300652-rahue (14 to 49%),
neos-5188808-nattai (61 to 91%) and triptim3 (0.05 to 7.9%). I did not find the causes.

## Large models got worse

Gaps in percent after 60 s on 8 threads, with the seeds 2 to 4, each pair on one machine. The causes are not known. On the first three
the solution is worse, and on the last the bound.

| Model | `11ac050` | `c6ef0a7` |
|---|---:|---:|
| rail03 | 19, 16, 23 | 154, 36, 48 |
| triptim3 | 0.05, 0.07, 0.07 | 0.08, 0.05, 8.5 |
| neos-4300652-rahue | 31, 15, 17 | 7.8, 51, 37 |
| neos-5188808-nattai | 77, 88, 84 | 98, 93, 91 |
