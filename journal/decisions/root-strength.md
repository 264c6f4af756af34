# Root strength on public models

## Problem

On the tuning models of `bench/lists/real.list`, peers finished or had far better bounds where our root cuts closed little of
the gap. Figures are the share of the gap between the presolved LP and the optimum that the `root_bound` example closes.
It is deterministic, but a changed constant moves single models by several points.

## Cuts

Each row adds to the ones above it.

| Change | Gap closed, before and after |
|---|---|
| Network cuts: a minimum cut for each demand, and node sets that grow along the flow | beasleyC3 84 to 98%, neos-4387871-tavua 27 to 90%, h80x6320d 5 to 35%, lotsize 77 to 82% |
| Cycles of rows with two continuous columns | ic97_potential 9 to 91% |
| Aggregation by steepest descent | timtab2 45 to 61%, with half the nonzeros |
| The loop goes on through plateaus (measured with 3 s of work) | neos-3381206-awhea 0 to 98%, neos-1456979 32 to 78%, blp-ar98 59 to 80%, roll3000 81 to 93%; 3.7 times the time |
| Ten times the limit on the length of a cut (now five times the longest row) | sp98ic 3 to 57%, n3div36 12 to 68%, blp-ir98 44 to 95% |
| Presolve keeps a binary that switches a continuous column | h80x6320d 38 to 94% |

The mean over 32 models rose from 36% to 60%, and the time of the loop from 0.9 to 3.6 s. The longer loop therefore runs only
where other threads search meanwhile.

Paths of rows never found the network cuts, because a flow that sits at its big-M bound has no distance from it, and so is not cancelled.

The race with the provisional tree stopped the loop of h80x6320d after 0.9 s, because it capped the gap at 2%. It now stops only
if the tree has closed half of the gap that the cuts leave. On 8 threads that took the model from a gap of 1.5% at 60 s to optimal in 8 s.

| Tried and dropped | Result |
|---|---|
| Subtracting tight choice rows from a knapsack row (GUB covers) | Up to 3 points worse on the line planning models once long cuts were allowed. The length limit had been the cause. |
| Five times the separation work and four times the nonzeros per round | 4 to 12 points worse at equal work |
| Parallelism limit 0.9 instead of 0.5 | Within noise |
| Lift-and-project on windows of 400 rows in each round | 2 to 8 points, for 2 to 25 times the time; six of ten models did not finish in 60 s |

## Presolve

- The line planning models define their cost in a row. The pivot threshold refused its substitution, which hid the objective
  step (160 in nsrand-ipx) and 1,253 columns of blp-ar98 that presolve now removes.
- Symmetry rows between columns that exclude each other are fixings. Choosing such orbits first, and presolving again, takes
  graph20-20-1rand from 1,924 to 447 columns and its LP bound from -37 to -20.1 (optimum -9). A bin packing model of 16 items goes
  from unsolved after 857,000 nodes to 11 nodes. At first a fixed column could become the next leader, which used up the symmetry: 672,000 nodes.
- Permutations between neighbours in an orbit fix the leader, so later leaders reuse them, and the rows form a chain.
