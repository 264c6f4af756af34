# Dives on regions of stations

## Problem

The best of many whole dives is little better than their mean, so a cluster gains little from them. The gains of regions add up.

## Design

| Decision | Reason |
|---|---|
| A region is a subproblem with a graph of its own | A process needs no whole graph, and the patterns follow the local LP. The LP and the graph take 15 to 55% of an attempt |
| It is a method of the improvement | The bandit selects its size, and its moves merge like any others. The repair of plans gets it too |
| Each short row belongs to the nearest chain, and a region takes whole chains | A vehicle is saved only through the whole period |
| Propagation removes the columns that the border fixes | Most routes that touch a region cover a train outside it |
| The result is fused into the point | A raw dive is usually a little worse, or has a conflict |

Clamping the outer tables of the whole graph would start from its equilibrium. It was not built, because the incumbent can use patterns that the graph lacks.

## Figures

One core of a loaded machine, the method alone, one run each on instances with seed 1. Gains come in lumps of one vehicle, so rates differ by a factor of 3 between equal settings.
The starts are a repaired `consist` dive of 10,759,541, and a raw `refueling` dive of 40,026,545.

| Full size | Entries | Bias | Gain a second, in 14 s |
|---|---:|---:|---:|
| `consist` | 20,000 | 0.015 | 909 |
| | 40,000 | 0.015 | 2,523 |
| | 40,000 | 0.05 | 379 |
| | 80,000 | 0.05 | 204 |
| `refueling` | 20,000 | 0 | 2,132 |
| | 40,000 | 0 | 3,438 |
| | 80,000 | 0.015 | 3,091 |
| | 160,000 | 0.015 | 5,807 |

In 25 s, the best settings gained 0.36% on `consist` and 0.29% on `refueling`. Both had low temperatures or 300 sweeps. With 70 sweeps, or without a margin on the fleets, `consist` gained a quarter as much or less.

**The first version gained 41 a second on `consist`.** It estimated the typical cost from the region, where the columns with the totals of the fleets raised it from 258 to as much as 15,000, and the
temperature with it. **Wrong guess:** that the fixed border was the limit. The logs of a cluster run showed the scales. The figures below predate that fix:

- At 50,000 variables, regions added 0.12 to 0.27% to a short `consist` dive in 30 s, up to 0.3% to a long one, and 0.3 to 0.5% to a `refueling` dive.
- A biased dive on the whole model, with fusion, gained under 0.06% on both with 30 sweeps before its reinforcement. With 100 extrapolated ones it gained 0.3% on `consist`.

## Open

- The level at which regions saturate at full size is unknown, and so is their gain on a cluster.
- A region must keep the fleets within their limits by itself. Two regions cannot trade a vehicle unless the first one gains by giving it up.
- Time windows were not tried.
