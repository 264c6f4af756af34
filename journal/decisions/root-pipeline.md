# A root that uses a whole cluster, and threads by marginal gain

**Problem.** On 1,000 cores, a late round of `consist` was 9 s of LP on one machine, 12 s of separation on 87 threads and 1.3 s of
packing and rebuilding, in sequence. Heuristics had 89% of the thread time, because nothing else asked for it. rail03 has 9 to 12
regions and bab6 has 2, each on one thread. On 4 threads, the first LP of rail03 got one or two.

**Decision.** Keep the rounds. Several threads share a region, the LP converges during the separation, and the serial steps are
parallel or off the critical path. Figures are single runs on a shared machine whose speed varied by a factor of 2 between them.
**It has not been compared on quiet cores, and it misses its targets on 1,000.**

## The stages

`first_order_bound` on full-size `consist`, 8 threads, rounds 15 to 18, before the change. The LP has 290,000 cuts and 4.6 million nonzeros.

| Stage | Seconds | Limit | Change |
|---|---:|---|---|
| Iterations | 2.3 to 4.3, at 1.3 ms each | At most 0.6 ms each, at 0.5 ns an entry | In a large cluster, 800 before the regions leave instead of 2,000 to 6,000 |
| Dividing and packing | 0.3 to 0.5 | The division is serial | The LP iterates during the division |
| Separation | 8, for 4 steps a region | The LP of a step, about a sixth of it | Up to 6 threads a region; regions from 1,500 rows; up to 48 steps |
| Rebuilding | 0.7 to 0.8 | About 0.02, to write 110 MB | Parallel matrices, shared cuts, and the pool beside the separation |

On rail03, rebuilding fell from 0.06 to 0.16 s to 0.04 to 0.09 s, with one outlier of 0.16. The rest was not timed by itself. On 10 threads, rail03 reaches
-880.3 (1.5%) after 190 s, and its 9 to 12 regions keep 98% of them busy. Its first minute did not gain: -888.9 after 62 s, where the earlier
code had -886.4 after 55 s on 8 threads of the then idle machine, and -891.1 after 70 s on 6 threads of the busier one.

**The bound follows the total of the steps, not the rounds.** On `consist` with 20,000 variables, one thread and 25 s:

| | Rounds | Steps | Bound |
|---|---:|---:|---:|
| Before | 19 | 140 | 747,568 |
| Long separations, regions of 2,000 rows | 11 | 165 | 747,937 |
| The same with 1,000 rows | 10 | 212 | 746,556 |
| Twice instead of 5 times the LP time for the methods of a step | 17 | 137 | 742,562 |
| 250 iterations a step | 18 | 133 | 743,992 |
| 1,000 iterations a round, and none during the separation | 22 | 127 | 742,295 |

So the steps of a region grow with the power 1.6 of the rounds. Full-size `consist` had 10.23 million after about 45 steps a region.

## On 1,000 cores

One run each of commit `14d0dfcf`, on 125 workers with 8 threads. rail03 had a gap of about 4% after 40 s and 2.37% after 71 s; the target is 2.1% in 40 s.
`consist` with seed 41 had 6.86% after 40 s and 4.69% after 72 s; the target is 5.2% in 50 s. Rebuilding took 0.04 to 0.5 s.

| Symptom | Likely cause |
|---|---|
| The LP had 3 or 4 of its 8 threads in 16 of 19 rounds | The minimum shares of other kinds apply on its worker too |
| On `consist`, 4 threads separated in the first three rounds, and 24 to 106 later | The same shares, and the delay of preemption |
| rail03 reached 350,000 cuts at -887.6, where one machine has 80,000 at -880.3 | Three overlapping divisions |
| Its primal objective swung between -860 and -899 after 800 iterations | The primal weight, and too few iterations for that many cuts |

## Not built

| Option | Why |
|---|---|
| One LP over several machines | Calculated. An iteration takes 1.3 ms on 8 cores and needs two exchanges, or one round trip. At 2 ms it is slower. At 0.1 ms, four machines need 0.33 + 0.1 ms, and up to 1.7 ms to receive 2 MB of vectors at 10 Gbit/s. It needs about 50 Gbit/s, or a small boundary; one larger machine is simpler |
| Starting the LP from the duals of the regions | In late rounds, the objectives of the regions together mostly rose by under half of what the whole LP gained, and often fell within their noise |
| Root states as differences | The ledger holds one blob for each kind, so it needs a chain of blobs. How many cuts survive a long separation was not measured |

## The step sizes after cuts

On rail03 about 1% of the duals move along a line for thousands of iterations. They dominate the dual distance, so each restart raises the primal weight:
from 4 to 2,600, while the dual objective falls from -1,455 to -3,500. The LP of `consist` without cuts also lost its bound that way, or a similar one.
Replays of 11 recorded rounds with 1,000 iterations each, at 50,000 variables; the change of the mean bound of the last three:

| Change | rail01 (-71.18; optimum -70.57) | `consist` | `rail` | `hiring` |
|---|---:|---:|---:|---:|
| 2,000 iterations, for scale | -1.30 | +3,155 | +95 | +390 |
| Half of each weight update | -0.37 | +94 | -70 | +60 |
| A weight 20% lower at each restart | -28.45 | +1,281 | -88 | +134 |
| A lower weight whenever the dual objective fell | -27.70 | +1,053 | -41 | +56 |
| Epochs of at most 200 iterations | +0.42 | -2,425 | -14 | -497 |
| Certifying the best iterate of a run too (chosen) | 0 | +100 | 0 | 0 |
| - each restart undoes a tenth of the adaptation (chosen, as an eighth) | -0.67 | +1,254 | -30 | +174 |
| - - an epoch ends at 200 iterations if its error keeps 88% (chosen, as 85%) | +0.49 | +1,254 | -30 | +174 |

**Wrong guess:** that the rising weight is only an instability. rail01 needs it, and stalls without it. It still swings on rail03. A movement floor from
the mean instead of the root mean square gained nothing. In one noisy run of 35 s each, the last two rows were behind on bab6 (-286,190 against -285,725) and
neos-873061 (108.2 against 111.7), with a quarter to 40% fewer iterations in that time.

## Allocation

Only unit tests cover these rules.

- The first four rounds claim 60% of their process. With all of 4 threads, rail03 had reached in 109 s what otherwise took 298 s.
- A cutoff defines the gap until there is a solution. Before, the construction kept 45 to 49% of the time.
- The base weight of a heuristic falls with the square root of the cluster beyond 32 threads. Measuring its response by varying its threads would take longer than a
  job of a minute, so the policy assumes logarithmic gains: the last thread gains at most the mean.
- A tree with nodes gets 60% of the weight that no kind earns. bab6 had 21 nodes where all threads do 2,315.
- The rounds pause while they prove only the column bounds, as on the real weeks.

[dual-polishing.md](dual-polishing.md) and [overlapping-divisions.md](overlapping-divisions.md) continue this entry. They correct its guesses about the primal weight and the overlap.
