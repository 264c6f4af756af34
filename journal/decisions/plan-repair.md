# A repair that keeps a plan's quality

## Problem

Chains and a dive repaired a full-size `consist` start of 10.70 million, five locomotives over a limit, to 12.77 million. With
`--relax-rows` on that limit the result was 10.74 million. A chain must remove the excess wherever it stands, whatever that costs.

All figures are single runs on a loaded machine, on the inputs that were used for tuning.

## Design

The plan becomes a lineage of a problem with one priced column for each violated row, so that all threads of `Improve` can search it.
Ordinary rows come first, with soft budgets. Then the price of each exceeded budget doubles until the excess is gone.

## Budgets

A message-passing plan of `consist` 20,000, seed 2, costs 650,126 and has three locomotives too many. On 3 threads:

| Method | Result |
|---|---:|
| Chains and the dive from the plan | 770,252 after 2 s |
| Prices with the ordinary neighbourhoods, up to 512 times the cost of a locomotive | None removed in 10 s |
| The same, then chains, fusion with the plan, and sub-MIPs around the changes | 671,259 to 721,627 after 12 to 16 s |
| Prices and corridors | **661,684 after 4 s** |

A *corridor* is one sub-MIP along the shortest residual cycle through a counted arc, with the other columns of the cycle's side rows
and the whole stocks that they touch. It can give a week's rotation to another type, which no region spans.

- Negative cycles from Bellman-Ford were useless as corridors: they gained a few units elsewhere, or drove a stock below zero.
- In a small model the row that counts a fleet is short enough to pass for a node, which hides its arcs. Budgets are now excluded.
- **Wrong guess:** that a price equal to the cost of a vehicle is enough. The search then moved a whole fleet into the elastic column.
- At full size, a plan of 11,476,183 with five locomotives too many gave 11,481,453, 11 s after presolve on 8 threads. That plan had a gap
  of 12%, so gains elsewhere hide a part of the loss. Without working corridors, two runs of five succeeded on 5 to 8 threads.

## Ordinary rows

A full-size message-passing plan of 10,714,928 with 43 violated rows, on 5 threads without other task sources:

| Sub-MIPs before the chains | Rows left to the chains | Seconds | Result |
|---|---:|---:|---:|
| None | 43 | 5.4 | 10,706,356 |
| Up to 3,000 entries | 28 | 5.7 | 10,729,076 |
| Up to 12,000 | 26 | 15.3 | 10,709,783 |

**Wrong guess:** that the sub-MIPs keep the quality. Here the soft budgets and the polishing do. The sub-MIPs stay because a prototype
lost 0.5% with them and 1.7% without on `refueling`, which was not measured again.

## Direct repairs

The first whole jobs at full size, on 8 or 16 threads for 110 s, showed that this repair withheld most dives:

| Model | Dive | What followed | Gap of the job |
|---|---|---|---:|
| `refueling` | 7% from the bound at 61 s, 13 violated rows | No further stage | 15.4% |
| `consist`, seed 41 | 10.41 million at 29 s, 11 violated rows | No further stage; the second dive gave the schedule at 78 s | 22.7% at 55 s |
| `outsourcing` | 2.3% at 40 s, 41 rows and an excess of 2 | 48 s for the rows; the excess remained | 24.2% |
| `roster` | 2% at 94 s, an excess of 11 | The excess remained | 29.4% |

Chains alone, with hard budgets, on one core and from raw full-size dives:

| Plan | Three seeds | Seconds |
|---|---|---:|
| `consist`, 9 violated rows | 0.29%, 0.24% and 0.27% lost | 0.5 |
| `refueling`, 15 violated rows | 0.56% lost, a failure, 0.24% lost | 0.5 to 2.5 |

One such failure discarded the plan, which is the likely cause in the first two jobs. **Wrong guess:** that a plan should reach the job only at its best. A loss of 0.3% is
nothing against an incumbent that is 20% worse. So direct repairs now run beside the priced search, and failed chains repeat.

- On `outsourcing` 50,000, the direct repair had a solution 0.2 s after the dive, with 0.09% lost.
- Direct repairs of a fleet remain dear: 2.6 to 5% for one vehicle on `roster` 50,000, whose fleet has no margin. The prices did not remove that vehicle in four doublings.
- A plan of `consist` 20,000 at 771,911, after a limit was lowered to two under its fleet, on 2 threads: direct repairs gave 824,791 at 2 s and 794,617 at 2.7 s. The prices gave
  776,008 at 6.9 s (0.53% lost), and the job had 774,054 at 42 s (0.28%). Those losses include the rise of the optimum.
- A full-size plan of 10,759,541, five vehicles over a lowered limit, on 8 threads of a loaded machine: every direct repair failed. The prices gave 10,770,637 after 41 s (0.10% lost).
  HiGHS accepted the final schedules of both jobs.
- [dive-endings.md](dive-endings.md) continues from here.

## Open

Last week's plan of `rail` violates thousands of rows. Before this repair, a plan with a gap of 4.7% gave 6.5% after 45 s on 8 threads.
That case was not measured with it.
