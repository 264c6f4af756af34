# Dives start from an equilibrium

## Problem

No dive had been measured in a whole job. In the first such job, full-size `consist` on 8 threads, the dive exceeded a fleet by 18 vehicles. The repair took 50 s, and
ended at 10,759,541.

Figures are raw dives on one core of a loaded machine, on instances with seed 1. They are scores: the objective, the price of further vehicles, and 4 typical costs for each violated row.
Means at 50,000 variables have 2 or 3 dives, whose spread is about 0.3%, so only larger differences count. Full-size figures are single runs.
W is the number of sweeps without reinforcement, and N the nominal number with it.

## Fleets

| Finding | Evidence | Change |
|---|---|---|
| The mixture over first stocks clamped every marginal to 1, the mean of a priced stock too | The controller saw no excess where the decoded point had 4 | Fixed, with a test |
| The score omitted the vehicles beyond a limit, so it preferred them | 765,660 with one too many, against 771,900 feasible | The score charges the dual |
| A conflict cost 150 bits, and a vehicle 380 | `consist` 50,000: 11 violated rows; 3.0 with 400 bits, and 2.3 with 800 | A conflict costs 1.5 vehicles, within 150 to 800 bits |
| The proportional part made the price alternate | A change of 60 moved a fleet by 45 vehicles in one sweep | A moving average of the activity |
| Fleets grow while the tables freeze, and then ignore their price | Full size: 28 too many, although the price tripled. That run also had only 600 LP iterations | A reserve of 4% that falls to 0: 4 under the limit. With 10%, the dive was 0.9% worse |
| A scarce vehicle cost more than 800 bits | `consist` 20,000, seed 11, with a dual of 24,800: 701,175 and 2.7 violated rows | The temperature rises with the price: 668,149, all feasible |

Seed 11 was an untuned instance until the last change.

## What decides the quality

N = 1,200 gave 1,761,000 on `consist` 50,000, and N = 300 gave 1,784,000.
**Wrong guess:** that the slower reinforcement or better fleet prices gained that. Prices from the previous dive gained nothing. The gain was that of the sweeps before the reinforcement:

| `consist` 50,000 | Score |
|---|---:|
| W = 20, N = 200 | 1,789,571 |
| The same with 4,000 LP iterations instead of 1,500 | 1,771,218 |
| The same at twice the temperature | 1,773,390 |
| W = 600, N = 200 | 1,760,617 |
| W = 150, N = 150 | 1,778,944 |
| W = 1,500, N = 150 | 1,762,212 |
| W = 150, cooling from 3 times the temperature, with the messages rescaled | 1,771,163 |
| W = 150, and every 10 sweeps the messages continue 70% of their drift, of at most 3 bits | 1,769,882 |
| The same with at most 20 bits | 1,766,144 |
| That, and cooling from twice the temperature | **1,760,762** |
| W = 1,500, N = 2,400 | 1,754,878 |

The LP of `consist` is 18% under the schedule, so its duals misprice a vehicle at each station and time. That error diffuses slowly through the network.
The equilibrium therefore persists across dives.

| Full size | Score | Violated rows | Core-s of the sweeps |
|---|---:|---:|---:|
| `consist`, W = 30, N = 300 | 10,703,147 | 4 | 35 |
| W = 150, N = 150 | 10,723,187 | 7 | 25 |
| W = 400, N = 300 | 10,616,891 | 5 | 67 |
| W = 1,500, N = 1,200 | 10,573,668 | 9 | 226 |
| `refueling`, W = 30, N = 300 | 40,319,566 | 11 | 77 |
| W = 300, N = 150 | 40,041,206 | 31 | 81 |
| W = 1,000, N = 150 | 40,099,152 | 15 | 175 |

## Smaller changes

- Each decoded point takes the independent parts of the best one that remove a violation. In one full-size dive that left 7 violated rows where the last sweeps had 5 to 22.
  At 50,000 it gained nothing.
- Three times the limit on the reduced costs of general integer columns: 1,758,937 against 1,762,814, and 1,768,227 with a third of it.
- On 1,000 cores, all 124 workers ran nearly equal dives, and left the improvement under a quarter of the threads on `refueling`. Now 18 dive. That was not measured on a cluster.

## What failed

- A step of 0.85 for graphs without choice rows gained about 0.2%, but diverged on 2 of 16 small dense networks.
- A surcharge on idle vehicles, constant or fading: 0.5 to 1.1% worse on `consist`, and 0.6 to 2.2% on `refueling`. It was tried because the good `refueling` dives have fewer vehicles.
- Limiting the messages instead of the beliefs: 47 to 65 violated rows.
- A coupling that starts at 0.5 or 0.7, and cooling without rescaled messages, gained nothing.
- Ending a dive after 45 sweeps without a better point returned points with 60 violated rows.

## Roofline of the first dive

Full-size `consist` has 3.9 million slots. A sweep moves about 24 bytes for each, and an estimated 50 MB of tuples: 140 MB, or 14 ms at 10 GB/s for one core. It takes 52 to 70 ms on the loaded machine.
The first dive has about 530 sweeps, so its limit is 7 core-seconds, against about 32. The LP adds 4.5 and the graph 7, of which the enumeration of tuples takes 3.
On 1,000 cores a worker built the graph 10 s into its search, and the first dive of the cluster ended 9 s later.

## Open

- `refueling` 50,000 ends near either 5.20 or 5.28 million with W = 300, and at 5.19 to 5.20 million with W = 1,000. The cause is unknown.
- Frozen factors are still updated in every sweep.
- Decoding and merging are serial.
- The duals of a relaxation with cuts would be a better start, but the graph has no factor for a cut.
- No certified bound and no sub-MIP on the union of dives was tried.
