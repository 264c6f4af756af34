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

## Open

Last week's plan of `rail` violates thousands of rows. Before this repair, a plan with a gap of 4.7% gave 6.5% after 45 s on 8 threads.
That case was not measured with it.
