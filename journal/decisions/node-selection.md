# Cheaper trees: plunges, kernels and branching

**Problem.** On 8 threads, nsrand-ipx and sp98ic took 46 and 44 s. One thread took about as long when it had the optimum as a cutoff.

**Method.** A ratio is the time to reach the same bound, over that of the default: the geometric mean over 51 to 78 tuning
models, one thread, 20 to 40 s, with the optimum as a cutoff and no heuristics. Its standard error is 0.03 to 0.06. Two batches of
the same code differed by 10%, so later batches interleaved their variants. These short runs favour little strong branching.

## Where a node spends its time

| Mean share over 64 models | |
|---|---:|
| Strong branching: in lockstep; one by one | 26%; 15% |
| LPs: within a plunge; the first of a task; without a basis; after a fixing | 19%; 17%; 2.5%; 2% |
| Building local roots | 10% |
| Certification (15 to 28% on four models) | 3% |
| Propagation; loading a task | 1.5%; 1.4% |
| Reduced-cost fixing, dual proofs, their analysis, scores | 2% |

So the time is in pivots, and the code around them has little to give.

| Nodes with the optimum as a cutoff | Shunter | SCIP | HiGHS |
|---|---:|---:|---:|
| air05 | 45 | 1,306 | 294 |
| blp-ir98 | 17 | 1,104 | 388 |
| fast0507 | 185 | over 382 | over 664 |
| rmatr100-p10 | 467 | over 374 | 1,073 |
| neos-3083819-nubu | 1,673 | 1,289 | 576 |
| neos17 | 2,940 | 2,526 | 399 |
| roll3000 | 6,341 | 965 | over 4,118 |

## The incumbent decides

With a cutoff 0.7% above the optimum, the bounds of nsrand-ipx and sp98ic rose at least 5 times more slowly. A plunge went half way
to that cutoff, so most of its nodes were above the optimum. On 8 threads, both found the optimum in their last seconds.

| Change | Result | Taken |
|---|---|---|
| Plunges end at 0.1 of the gap | Ratio 0.80, in a batch whose neutral changes had 0.93 | At 0.05 |
| The same at 0.05, with that loose cutoff | About twice as fast on those two models | |
| Only short plunges, 2 threads with heuristics | 0.96 ± 0.15; ic97_potential and swath got worse incumbents | A quarter stays deep |
| Deep plunges run to a leaf, not half way | 10 of 29 runs solved, against 9; timtab2 4 and 1% above the optimum, against 9 and 11% | Yes |
| A short plunge lasts 30 pivots, not 100 | 0.95 | 40 |

**Kernel search** solves a sub-MIP on the columns with the lowest reduced costs of a best-bound node. The time to the same gap was
0.78 ± 0.17 on 21 models, with 4 threads and 36 s. Percent above the optimum, or the time of the proof:

| Model | Without | Kernels | With the node's cuts | 4 times the work limit, twice the share |
|---|---:|---:|---:|---:|
| csched007 | 8.0 | 1.7 | 12.5 | 0.6 |
| swath | 8.2 | 2.3 | 1.0 | 0 |
| rococoB10-011000 | 7.7 | 2.2 | 4.1 | 3.5 |
| nsrand-ipx | 0.6 | 0 | 26 s | 0.3 |
| sp98ic | 0.17 | 35 s | 0.11 | 0.21 |
| blp-ar98 | 0.63 | 0.73 | 0.36 | 0.87 |
| crew, 9,000 duties | 4.1 s | 5.0 s | 7.0 s | 6.8 s |

No column wins, so 40% of the kernels get the cuts, and the work limit grows with the search.

## Branching

| Change | Ratio | Taken |
|---|---:|---|
| Open nodes keep their pricing weights | 0.91, across batches | Yes |
| A child starts from the state of its sequential probe | 0.94, across batches | Yes |
| A node is degenerate from 97% zero reduced costs, not 80% | 0.94; 0.2 to 0.4 on mkc, net12, rocI-4-11, radiationm18-12-05 | At 96% |
| Lookahead 40 without pseudocosts above depth 6 | 1.06; 0.3 on icir97_tension and roll3000, 3 to 4 on small trees | Only on earned credit, for restarted trees: 1.03 ± 0.10 |
| Derived bounds survive a new root | 0.95 ± 0.09 | Yes, it is nearly free |
| No local roots; three rounds of cuts in them | 1.01; 0.97 | No |
| More weight on the smaller gain; on the larger; on the prune rate | 1.06; 1.07; 1.11 | No |
| Averaging a probe with its pseudocost; pseudocosts over 8 samples | 1.04; 0.98 | No |
| Lockstep only below 16 samples; ending a batch at 4 running lanes | 1.00; 1.01 | No |
| Pseudocosts that include the fixings in the child | 1.00 | No |
| Conflict weight 0.0003 or 0, not 0.01 | 1.11; 1.21. With 0, icir97_tension reached 6,370 to 6,371 in 80 s, not 6,361 to 6,371 | No |
| Full probing after a branch without a gain | 0.98 | No |

Capping gains at the gap, a gain for infeasible children, and a hundredfold weight of inferences were all within the noise.

**Branching on sums** was my main guess for line planning, and wrong. With an integer column for the sum of each packing row,
nsrand-ipx reached 50,880 in 20 s instead of 51,040, and sp98ic was solved in 19 s, within its range over seeds. Substituting repeated
partial sums made nsrand-ipx 7 times sparser, but hid its knapsacks from presolve and cuts: 50,720. Row pairs were not tried.
