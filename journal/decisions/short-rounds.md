# Short rounds on one LP, against regions that keep their cuts

**Problem.** On commit `d8c2bbeb`, 512 cores reached the gap of 32 cores on full-size `consist` only 2.3 times sooner. The machines were busy and had no long tail. This is one run
on 64 workers with 8 cores; the shares are of all worker cores.

| A machine has | Half | 90% | Last | Computing | Sending | Idle | Heuristics | Waiting for |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| The presolved model | 3.1 s | 3.2 | 3.4 | 12% | 0.8% | 87% | | The parser and one presolve |
| The first plan | 8.1 | 8.1 | 8.2 | 84% | 0.8% | 15% | 73% | The first dive |
| A gap of 5% | 20.8 | 20.8 | 20.8 | 95% | 0.8% | 3% | 85% | Rounds of the bound |
| 3% | 32.8 | 32.8 | 32.8 | 94% | 0.8% | 4% | 82% | The same |
| 2% | 61.0 | 61.0 | 61.0 | 95% | 0.8% | 4% | 63% | The same |

A round was an LP on one machine, and then up to 8 s of separation in regions. Two designs were built: short rounds without waiting, and an LP that regions solve by
exchanging boundary prices. The second exists only as a prototype with simulated delays.

**Decision.** Keep one LP, and make the rounds short. The bound follows the iterations of the *whole* LP far more than the work in regions, so a faster LP is the only way to the goal of 8 times the speed on 16 times the cores. **That goal is missed.** The exchange was estimated
to be at most twice as fast as a machine with 8 cores, and was not finished. The cluster run at the end of this entry suggests more, so it is the next step.

Unless stated, a figure is one run on a heavily shared machine, and the experiments count iterations and CPU time. `consist` has 50,000 variables and seed 1, or 400,000 and seed 7301 at full size.

## What a round is worth

`consist` without the lifted hulls, from the state after two rounds. The bounds are at about 67 core-seconds of separation.

| Rounds x divisions x steps in a region | Bound |
|---|--:|
| 24 x 1 x 1 | 1,722,835 |
| 12 x 1 x 4, with regions of 500, 1,500 and 4,000 rows | 1,720,247; 1,720,655; 1,721,300 (interpolated) |
| 6 x 4 x 1 | 1,717,946 |
| 4 x 3 x 4 | 1,716,359 |
| 4 x 1 x 12 | 1,714,272 |
| 24 x 1 x 1 with **one fixed division**; 48 rounds | 1,713,248; 1,714,914 |
| 8 x 3 x 1 with three fixed divisions | 1,717,225 |

So a step in a region was worth a third of a round, and the old schedule gave a large cluster up to 48 of them. Most of the loss was that each cut went to only one region.
Four rounds of 16 steps, from a bound of about 1,716,200, with 95 core-seconds:

| A region takes | Bound |
|---|--:|
| The cuts whose median column it has (before) | 1,721,420 |
| Each cut with 70% of its fractional columns in it | 1,722,965 |
| - and two layers of rows with 30% of their columns in it | 1,723,483 |
| - - and cuts with 40% | 1,723,812 |
| For scale: 24 rounds of one step | 1,725,279 |

With the hulls and cuts from 40% (chosen), four rounds of 9 core-seconds gain about 2,700, and two seeds differ by 110. Within twice that are: cuts from 15%, inactive cuts too,
further rows, 200 iterations in a step, regions of 500 rows, half or nearly three times the separation in a step, and returning inactive cuts. A boundary of 0.03 instead of 0.1 gains 90 there,
and 360 with four times the work. Small regions need no helping threads, so a large cluster now gets regions of 500 rows.

**The regions saturate.** Three rounds with 9 and 36 core-seconds each reach 1,724,319 and 1,725,277, from about 1,722,000: the gain grows with the power 0.25 of the work. The best separation
then lasts a third as long as the LP. **The LP must not get shorter.** At about equal modelled wall time on a large cluster:

| Rounds x iterations | Core-seconds | Bound | Nonzeros |
|---|--:|--:|--:|
| 4 x 600 | 88 | 1,725,849 | 893,000 |
| 7 x 300 (chosen) | 94 | 1,726,385 | 957,000 |
| 12 x 100 | 122 | 1,726,187 | 1,170,000 |
| For scale: 12 x 30; 12 x 300 | 132; 109 | 1,725,027; 1,727,161 | 1,498,000; 921,000 |

## Regions that exchange boundary prices

The prototype is a patch to `d8c2bbeb`, in commit `47cb4fe4`. It is consensus ADMM. Each row and cut belongs to one region, from `partition_rows` and eight passes of label propagation.
A shared column has a copy in each region, with a quadratic penalty of 0.1 times its inverse step size. A region runs K Halpern iterations between two exchanges, and the step sizes adapt
every 20 exchanges. The duals of all regions together are duals of the whole LP, so the certificate and its second evaluation would not change.

Both methods start from the LP after the cuts of round 8, without hulls, and end with the same 200 polishing iterations on the whole LP.

| Full size | Fractional columns that are shared | Neighbours | Bound after 20 exchanges | 40 | 80 | 160 |
|---|--:|--:|--:|--:|--:|--:|
| `rail`, 32 regions, K = 20 | 54% | 22 | 9,974,400 | 9,974,560 | 9,975,105 | 9,975,572 |
| 128 | 65% | 48 | 9,974,022 | 9,974,579 | 9,975,214 | 9,975,601 |
| - prices that are one exchange old | | | 9,974,270 | 9,974,630 | 9,975,234 | 9,975,455 |
| - K = 300 | | | 9,975,176 | | | |
| 512 | 71% | 80 | 9,974,223 | 9,974,710 | 9,975,284 | 9,975,174 |
| One LP after 200, 400, 800 and 1,600 iterations | | | 9,974,283 | 9,974,818 | 9,975,165 | 9,975,691 |
| `consist`, 32 regions, K = 20 | 19% | 8 | 9,588,910 | 9,667,499 | 9,673,035 | 9,674,742 |
| 128 | 40% | 15 | 9,660,267 | 9,666,655 | 9,671,252 | 9,674,623 |
| - prices that are one exchange old | | | 9,658,528 | 9,664,622 | 9,670,126 | 9,673,569 |
| - K = 300 | | | 9,646,356 | | | |
| 512 | 53% | 27 | 9,659,862 | 9,665,779 | 9,670,964 | 9,673,850 |
| One LP after 200, 400, 800 and 1,600 iterations | | | 9,659,325 | 9,663,438 | 9,589,697 | 9,523,366 |

The weight of the one LP runs away in the last row, while the prototype keeps its own fixed, so only the first two columns compare there.

- **One exchange with K = 20 is worth about 10 iterations of the whole LP**, for twice the core time, and nearly independently of the number of regions. With K = 300 it is worth 30 to 40 on `rail` and at 50,000 variables, for 8 to 10 times the core time.
  So exchanges "every few hundred iterations" are too rare.
- Old prices cost little, at 50,000 variables also with a delay of three exchanges. No barrier is needed.
- There is no small boundary. An exchange moves 0.2 to 1.1 million copies, and a region has up to 80 neighbours.
- The critical path is the exchange, since 20 iterations of one region in 512 take under 1 ms. At an assumed 10 ms over the heads of the groups, it equals 1 ms an iteration. One machine with 6 cores took 0.25 to 1.1 ms on `rail`
  and 1.3 to 2.2 ms on `consist`, and one core takes 4 to 12 ms with the hulls.
- A region that is kept for good finds fewer cuts. With only its own cuts it stalls (the fixed divisions above). With those of its neighbours, 12 rounds on one division reach 1,725,668, on three divisions 1,726,039,
  and on twelve 1,726,187. So a division could last for about four rounds.

By those times it loses on `rail`, would gain up to a factor of 2 on `consist`, and 5 to 10 where no machine has more than one core, or at ten times the size.

## Whole jobs

"Before" is commit `1f438224` with the `root` crate of `72645062`, so both sides have the hulls and the same allocation. The builds have no LTO.

On 32 quiet cores, alternately, with job seeds 1, 2 and 3:

| Full size | Before: bounds | Gaps | Short rounds: bounds | Gaps |
|---|---|---|---|---|
| `consist`, 45 s | 9,770,916; 9,804,420; 9,812,476 | 2.63; 2.49; 2.40% | 9,815,933; 9,824,790; 9,814,005 | 2.73; 2.11; 2.60% |
| `rail` (seed 1001), 20 s | 10,007,591; 10,017,695; 10,016,318 | 5.39; 5.18; 5.05% | 10,009,864; 10,015,134; 10,005,294 | 5.19; 4.59; 5.10% |

The bound of `consist` is about 0.1% higher, after 7 to 9 rounds instead of 5. That of `rail` is **lower in two runs**, presumably because a short round is certified only during the next separation. The gaps are within the noise of the plans.

On 32 cores the regions never have enough threads to overlap the LP. That left a question for 120 cores on a real network: how long is a round there, and do short rounds raise the bound sooner?
These are 15 workers with 8 cores and one replica, with tunnelled links and a round trip of at least 2 ms. Some lack AVX-512, and the combiner differs between runs. **Each row is one run**, and `check` accepted each plan.

| Full-size `consist` | Rounds | Bound at 30 s | 45 s | 60 s | Gap at 60 s |
|---|--:|--:|--:|--:|--:|
| Before | 8 | 9,748,158 | 9,813,153 | 9,837,217 | 1.75% |
| Short rounds | 11 | 9,682,798 | 9,818,821 | 9,845,857 | 1.58% |
| - with the allocation by measured gain (`e20a5511`) | 11 | 9,795,959 | 9,822,914 | 9,845,837 | 1.52% |
| - - `root.separation_factor=1` and `policy.min_round_share=0.75` | 14 | 9,800,500 | 9,841,492 | 9,855,899 | 1.58% |
| - - 120 isolated workers with one core | | 7,307,599 | 9,383,614 | 9,383,614 | 18% |

`rail` (seed 1) had 9,974,134 and 4.17% after 30 s before, and 9,975,576 and 4.09% with short rounds. So a round takes half as long, but **the bound comes only about 1.2 times sooner**, and the run was behind at 30 s.
Neither the continued regions nor the fixings were measured by themselves.

### Where a late round of `consist` goes on 120 cores

| Stage | Before | Short rounds | Limit on 8 cores |
|---|--:|--:|--:|
| Iterations before the regions leave: 500; 300 | 2.0 to 2.7 s | 0.8 to 2.1 s | 0.4 s |
| Dividing and packing | 0.41 to 0.46 | 0.07 to 0.13 | 0.01 |
| Separation | 4.3 to 5.3 | 1.1 to 1.6, or about 3 with a polishing | 0.3 for one step in each region |
| - the polishing in it | 2.0 to 2.4, in each round | 1.7 to 2.1, in every second | 0.3 to 0.8 |
| - the selection from the pool, on one thread | | 0.1 to 0.3 | |
| Changing the rows | 0.16 to 0.26 | 0.10 to 0.22 | 0.02 |
| A round | 7 to 9 | 2.2 to 5.2 | About 1 |

With about 5 million nonzeros, an iteration visits 12 million slots. At 0.44 ns each, 8 cores need 0.7 ms. It reads about 55 MB, which takes 1.4 ms at 40 GB/s, so memory sets the limit above. It took 3 to 7 ms on that cluster, and 2 ms on the
32 cores with 12 to 17 threads. The regions returned about a third of the core time of the other workers. A certificate has 18 MB, and its confirmation took 2.4 s. The busiest worker sent about 20 MB/s, before 12.
**The LP on one machine stands in the way**, at 2 to 5 times its own limit. On one core it takes 6 to 7 s a round, and 8 s for a polishing.

That iteration time is above the one with which the prototype was compared. At 3 to 7 ms, an exchange of 10 ms would be 3 to 7 times faster, not 2.

### Smaller parts

- **One thread**, 24 s, six settings at once on loaded cores. Before; short rounds: `consist` 1,722,093; 1,721,880. `rail` 1,187,107; 1,187,269. `refueling` 4,912,698; 4,912,420. bab6 -285,814; -285,404. That is within the noise.
- **Rows change without a new solver**: the kept entries are copied in order, and only new cuts are transposed. The matrices are still written anew, and the time on 32 cores did not fall (0.10 to 0.14 s). Truly in place would save 5% of a round.
- **4 million variables** of `rail`, the rounds alone on 3 threads, both versions at once: the first positive bound came after 35 s instead of 56 s, and both had 99.33 to 99.34 million after 380 s. The 402 s of an earlier whole job did not recur in either.
- **Fixings** come from the reduced costs of each round. With a gap of 1% of a weekly model, no single reduced cost is large enough, so they matter for smaller gaps and models.
- **A rolling upgrade**, with two workers of 0.4.0 among five: after a kill and a pause of the combiner, a 0.4.0 worker continued from the state of a new one, and the bound kept rising.

## States as differences

Not built. With short rounds most cuts are young. A difference with the new cuts and the iterate has 59% of the bytes of the whole state after one round, 72% after two and 83% after four, and a state is
published every 5 to 20 rounds. The iterate alone has a quarter. Instead, the interval of the states now follows the age of the job and not its rounds, so a new combiner loses at most about 15% of it.

## What failed

| Idea | Result |
|---|---|
| **Wrong guess:** that the hull rows need the small dual steps of cuts | Factors of 0.25 and 0.06 on all inequalities, and three multiples of the rule for cuts: none was ahead on full-size `consist` or `rail`. The primal weight rises to make up for them |
| Aligned blocks in the tableau of the split cuts, skipping those of zeros | 5 to 13% slower. The tableau is dense. That measurement showed that the work clock counted a call of 480 ms as 5 ms, which is fixed |
| Another primal weight after each round | 100, 250 and 1,200 instead of the adapted one: -900, -300 and +40 |
| Dropping a quarter of the cuts of a region by their duals | 7% fewer cuts are returned, and 3% fewer nonzeros stay |

## What remains

1. **Build the exchange.** A worker keeps a region and its cuts for about four rounds, and iterates 20 to 50 times between two exchanges, without waiting for its neighbours. It needs an all-to-all average of the shared columns within about 10 ms, so measure that
   first, with the heads of the groups summing their members. New cuts go to the region with most of their columns, and as read-only copies to its neighbours. The one LP remains for polishing, certifying and dividing, off the critical path.
   The prototype has neither separation nor a primal weight that adapts.
2. Until then, move the polishing to a second worker, or make it rarer with the age of the job. It takes a quarter of the time of the combiner. Find out why an iteration takes 3 to 7 ms on a worker that also sends regions and encodes certificates.
3. Separate `root.separation_factor=1` from the higher share above, on three seeds, and measure `root.continued_regions`. A separation of 0.4 times the LP may be too short for workers whose threads are busy.
4. **A worker without the model.** A region now has everything but its rows, their column bounds and its part of the separator: `Region::unpack_region` is the only code that reads the model.
5. The simplex root and the decomposition still store cuts as `PortableCut` and `CutRow`. Their rows can have two sides, and each stored form would need a frozen reader, so `PackedCut` has not replaced them.
