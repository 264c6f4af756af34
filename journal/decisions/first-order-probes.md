# First-order probes, and what else an expensive node spends

**Problem.** A node of dc1c cost 0.6 thread-seconds on 871 rows, and one of germanrr 3.5. The guess was a slow simplex method. A trace of the tree showed something else: the branches of dc1c were nearly random.
A child takes 450 pivots, and its first 48 give a sixth of its gain. So the probes promised 20 on each side where the truth was anywhere from 20 to 2,500, and preferred columns near 0, whose up child gains at once.
One path had 15 such branches in a row without any gain.

All figures are from one thread of a shared AMD EPYC machine under load, in processor time. Trees start from one saved root, with the optimum as a cutoff and no heuristics. A gap moves by about 0.005 points between equivalent settings.

## What better branches are worth

dc1c for 80 s, where the best candidates of the probes were then solved:

| Solved candidates | Gap | Nodes below that bound |
|--:|--:|--:|
| 0 | 0.300% | 173 |
| 1 | 0.310% | 183 |
| 4 | 0.308% | 63 |
| 16 | 0.338% | 21 |

Four solved candidates need a third of the nodes, and cost what they save. So a cheap and accurate estimate would be worth a factor of 3 in small trees, and more in large ones.

## Estimators

Four saved nodes of each model, with the 48 best candidates by mobility, all solved. The entry is the true geometric mean of the gains of the chosen branch, over that of the best one, averaged over random halves of the candidates.

| Estimator | dc1c | rmatr100-p10 | seymour1 | germanrr | blp-ar98 | bab5 |
|---|--:|--:|--:|--:|--:|--:|
| Mobility alone | 0.37 | 0.71 | 0.64 | 0.45 | 0.55 | 0.33 |
| 48 pivots in lockstep | 0.60 | 0.89 | 0.76 | **0.79** | **0.98** | **0.93** |
| 32 first-order steps | 0.91 | 0.88 | 0.97 | 0.68 | 0.79 | |
| 128 first-order steps | **0.98** | **0.99** | **1.00** | 0.68 | 0.90 | 0.65 |
| ADMM with a Cholesky factor, 32 steps (two nodes, in Python) | 0.98 | | | 0.85 | 0.94 | 0.71 |
| Milliseconds for a child: in lockstep; solved | 0.5; 57 | 1.5; 9 | 1.3; 10 | 2.4; 149 | 0.3; 3 | 0.8; 3.5 |

The first-order method is PDHG with reflection and a Halpern anchor, on the changes from the parent's solution, with one child in each of 16 single-precision lanes. The estimate is the Lagrangian of the iterate, which is no bound
but is accurate to second order. 32 steps cost about as much as 48 pivots in lockstep. It needs no factorization, and unlike the lockstep lanes no AVX-512.

- Restarts and an adaptive primal weight gave nothing within 256 steps, so the anchor is the parent, and needs no storage.
- Step sizes from 1-norms beat those from 2-norms with a power iteration (0.91 against 0.77 on dc1c at 32 steps).
- Omitting the columns whose reduced cost exceeds one typical gain keeps 40% of dc1c, and 0.86 of the quality. The limit is two.
- The dual weight scales the early estimates, and hardly changes their order. Each comparison with solved children corrects it.
- ADMM was meant to rescue germanrr, whose dense rows are ill conditioned. It only draws level with the lockstep probes at a higher cost, and was not built.

Neither kind wins, and no norm of the matrix told them apart. So a few candidates are solved now and then, and the kind with the smaller error of the logarithm serves. At the root of dc1c the squared errors are 5.0 and 0.26, and at that of germanrr 4.9 and 6.6.

## In the tree

Gaps after 60 s, each row with the changes above it. A doubling of the time gains about 0.022 points on both models.

| Change | dc1c | germanrr |
|---|--:|--:|
| Before (45 s) | 0.315% | 0.313% |
| No plunges, and no duplicate candidates | 0.315% | 0.285% |
| First-order probes | 0.294% | Not selected |
| Deferral | 0.288% | 0.283% |
| - with 192 candidates instead of 48 | 0.289%, from 15% fewer nodes | |
| - with the score `exp(-down / G) + exp(-up / G)` instead of the product | 0.325% | |
| A schedule for each group of separators | 0.295% | 0.290% |
| - with a third of the required efficiency | 0.299% | 0.285% |

- **Duplicates.** Up to a third of the best candidates were the same branch: a column, and sums that differ from it only in columns that cannot move. Equal mobilities reveal them.
- **Plunges** end with their slice, after two to five such nodes, and so never reach a leaf.
- **Deferral.** Half of the solved nodes lay above the final bound, and had still paid for cuts, sums and probes. [An earlier attempt](node-cuts.md#what-failed) lost on proofs, where every node is needed. It now applies only where the return costs 2% of a node.
- **The exponential score** is the size of the subtrees under the observed growth. It prefers a branch without any gain on one side, because it ignores the node's own cost.
- **Groups of separators.** On dc1c, zero-half cuts gave 83% of the gain in 18% of the time of separation, and the rounding of rows nothing in 55%. On germanrr, 18 Gomory cuts gave two thirds. The schedule saves that time, but spends it on more rounds, and no gain is established.

Other models for 30 s, with their own one-thread roots. The seconds of the proof or the gap, before and after all changes, by seed:

| Model | Before | After |
|---|---|---|
| rmatr100-p10 | 21 s | 14 s |
| seymour1 | 19 s | 10 s |
| n3div36 | 20 s, 0.51%, 27 s | 26 s, 26 s, 0.15% |
| nsrand-ipx | 0.36%, 0.40%, 0.40% | 0.41%, 0.46%, 0.36% |
| blp-ar98; bab5 | 0.183%; 0.655% | 0.174%; 0.645% |
| Held out: dolom1 | 0.643%, 0.629% | 0.588%, 0.562%; the former after 12 and 7 s |
| Held out: biella1; sp98ir | 5 s, 6 s; 6 s, 8 s | 4 s, 6 s; 6 s, 7 s |

**Interrupted LPs.** The LP of such a node now also ends once it passes the level of deferral, and continues from its basis if the node returns. Gaps by seed: dc1c after 45 s 0.289% and 0.295% became 0.285% and 0.291%,
germanrr 0.298% became 0.294%, and dolom1 after 30 s 0.588% and 0.562% became 0.579% and 0.555%. Each difference is within the noise, and all five have the same sign.

## Whole jobs

The gains above did not appear in the first measurement of whole jobs: 8 workers with 4 threads on an idle machine with 32 cores, 36 s, final bounds of three seeds. It includes [the balancing](global-best-first.md).

| Model | Before | After |
|---|---|---|
| dc1c | 1,762,190; 1,761,535; 1,762,200 | 1,761,645; 1,761,658; 1,761,965 |
| germanrr | 46,828,707; 46,771,433; 46,853,151 | 46,842,715; 46,849,916; 46,809,833 |
| dolom1 | 6,570,757; 6,569,382; 6,567,486 | 6,573,507; 6,567,022; 6,574,047 |

The trees had 230 to 460 nodes on dc1c and 9 to 25 on germanrr, so this measures the top alone. Traces then showed two faults that a search from a saved root cannot have. The table has not been repeated since their fixes.

- The only open node waited for seconds behind separation jobs and heuristics. A queued node now goes first.
- The first trial of the probes ended without a comparison and was still charged, so first-order probes were never selected. It is now repeated: dc1c on 4 loaded cores has 1,762,401 after 40 s, instead of 1,761,433 after 45 s (one seed).

## The simplex method

| | dc1c | germanrr |
|---|--:|--:|
| Microseconds for a pivot | 125 | 405 |
| Entries of L; of U | 7,800; 10,800 | 81,000; 31,000 |
| Pricing; BTRAN; FTRAN | 30%; 21%; 21% | 25%; 23%; 32% |

A pivot of germanrr prices 395,000 entries and reads about 4.4 MB, which exceeds the second-level cache. So its time is that of its memory traffic, and only a smaller LP can reduce it much.
A node of dc1c spends 45% in its LP, 30% in cuts, 10% in probes, 6% in sums and 2% in certification. None of these changes was kept (time relative to the unchanged code, in interleaved runs):

| Change | Time |
|---|--:|
| Sparse or dense solves by the count of entries | 0.95 to 1.03 |
| Sifting with two columns for each basic one | 0.79 on dc1c, 1.11 on rmatr100-p10 |
| A lower ratio for the reset of pricing weights | 0.95 to 1.07 |
| A tenth of the perturbation; 10 or 100 times as much | 0.90 to 1.02; up to 1.2 |
| Earlier refactorization | 0.92 to 1.06 |

3,000 of germanrr's 5,700 basic columns are degenerate. An LP without the variable bound rows of its inactive columns should take half the time, and was not built.
