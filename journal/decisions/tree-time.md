# Where the time of a tree goes

**Problem.** A job on 8 threads had about 100 nodes of germanrr after a minute, and rmatr100-p10 and nsrand-ipx had become slower since nodes got sums, cuts and lockstep probes.

## Thread time

Timers around each kind of work, in single whole jobs on 8 threads at commit a679cd47. Percent of all thread time:

| Model | Seconds | Nodes | Tasks outside the tree | Tree heuristics and kernels | Further cut loops and their separators |
|---|---:|---:|---:|---:|---:|
| germanrr | 45 | 21 | 43 | 12 | 19 |
| dc1c | 20 | 9 | 47 | 26 | 11 |
| bab6 | 60 | 21 | 49 | 8 | 14 |
| nsrand-ipx | 15 | 31 | 17 | 26 | 17 |
| rmatr100-p10 | 8 | 56 | 16 | 18 | 2 |

So the node rate of a job is that of its threads, and nodes get few of them early on. Between 81 and 122 s of a later run of germanrr they had 77%.
Percent of the time in nodes:

| Model | Node LPs | Lockstep probes | Rounds of cuts | Selection of sums |
|---|---:|---:|---:|---:|
| germanrr | 27 | 15 | 53 | 6 |
| bab6 | 18 | 45 | 10 | 16 |
| nsrand-ipx | 16 | 39 | 22 | 4 |
| rmatr100-p10 | 10 | 63 | 14 | 8 |
| timtab2 | 7 | 35 | 52 | 1 |

## Spending less on each

The guess was that probes and cuts, at up to 12 times the cost of the node LP, do not pay. A first test on 12 models with one seed seemed to confirm it: without node cuts,
four models took 0.57 to 0.76 times as long. But four others took 1.4 to 2.2 times as long.

So 13 changes were tested in one randomized factorial: 237 whole jobs of 30 public models, on 4 threads with a limit of 22 s, each with a random half of the changes and a random seed.
Each job had a partner with the other half and the same seed. The result is the logarithm of the time, or for a model that mostly stayed unsolved that of its dual gap, scaled
to the same spread. The effects are in percent, positive is worse, and the standard error is 4.

| Change | Effect |
|---|---:|
| Probes of reliable candidates get at most 2.5 times the work of the node LPs | +6 |
| 28 pivots for each lane instead of 48 | -4 |
| A lookahead of 7 instead of 12 | -1 |
| A lookahead of 40 while the best branch is weak | -1 |
| Nodes exchange cuts only while separation is efficient | +7 |
| Nodes have their own cuts from 24 changes of the rows on, instead of 6 | 0 |
| Later rounds of cuts need three times the efficiency | **+14** |
| Pauses between generations four times as long | 0 |
| Kernels get 40% of their work | +2 |
| The other tree heuristics get 40% of theirs | -5 |
| The gains of a sum count at 60% instead of 85% | +1 |
| Deep plunges get 10% instead of 25% | +6 |
| A sum with a pruned side [does not become the branch](class-cuts.md#bounds-on-sums-belong-in-the-path) | +5 |

Only one effect exceeds two standard errors, and it says that the cuts at nodes pay. None of the changes was adopted. Eight jobs of one model cannot separate 13 effects, so the
test says nothing about single models. With 8 threads and one untuned seed, rmatr100-p10 still takes 6.9 s against 2.8 s before sums and node cuts, and nsrand-ipx 17.7 s against 10.9 s.
seymour1 takes 3.0 against 2.9 s, and sp98ic 15.1 against 18.1 s.

## The cost of a lockstep batch

Milliseconds for 16 children with 48 pivots, on saved LPs:

| Model | Pricing | Triangular solves | Updates | Other |
|---|---:|---:|---:|---:|
| bab6 | 96 | 32 | 7 | 13 |
| germanrr | 28 | 40 | 7 | 3 |
| rmatr100-p10 | 4 | 4 | 10 | 5 |
| supportcase40 | 5 | 7 | 11 | 6 |

Where the factors are sparse and most rows move, reading the dense updates dominates. A second solve with the parent's factors could replace that pass, for at most a third of a batch.
That, and pricing the columns with large reduced costs less often, were not built: each would save under 25% of a node on a few models, and [one missing cut](class-cuts.md) was worth far more.

## Long jobs

Single runs on 8 threads, with 24 other threads busy on the same machine. The gaps are relative to the optimum.

| Model | Seconds | Dual gap | Primal gap | Nodes |
|---|---:|---:|---:|---:|
| germanrr | 360 | 0.25% | 0.15% | 498 |
| dc1c | 300 | 0.26% | 0.69% | 2,776 |
| bab6 | 90 | 0.031% | 0.067% | 115 |

On another machine, germanrr had 898 nodes and a dual gap of 0.23% after 160 s. Its bound gained 0.04% with the last doubling of the time, so a proof would need about six more.
