# One-row knapsacks

## Problem

Branch and bound with a cardinality column finishes the classes of Pisinger at moderate sizes, but of 30
instances generated as in Jooken, Leyman and De Causmaecker (capacity 1e8 or 1e10, 6 to 14 groups) it
proved one in 3 s. Their items form clusters of nearly equal weight and efficiency. The linear bound
assumes that any capacity can be filled, so it prunes nothing.

Figures: one thread of a heavily loaded machine, single runs.

## Design

1. Dynamic programming over an expanding core, for at most 4 million states in all. It has two Lagrangian
   bounds from a split on the item count, and combines its states with a second list to find an exact fill.
2. Dynamic programming from heavy to light items. It is pruned by a step function for the remaining items,
   which bounds the loss of using each capacity and knows the gaps between the clusters. Passes guess the
   gap, from small to large.
3. The first method again, without the limit on its work.

With these, 24 of the 30 are proven in 4 s. Two more take 5 and 11 s. The four with capacity 1e10 and 14
groups are not proven within the limits tried (40 s for three of them, 6 s for the fourth).

## Branching at the state limit

The first version was a node engine that branched on the heaviest item. It lost to plain branch and
bound on some classes, because each child repeats the whole program:

| Seconds | Inverse strongly correlated, 200 items | Circle, 2,000 items | Subset sum, 2,000 items | Clustered, 600 items |
|---|---:|---:|---:|---:|
| Branch and bound | 0.48 | 0.06 | 0.8 to 2.4 | over 3 |
| Dynamic programming | over 4 | 1.2 | 0.024 | 0.09 |

Now one thread runs the dynamic programs, and the others the dense engine. Whichever finishes first ends
the job, and at the state limit the tree search simply goes on. With one thread the programs come first,
which costs seconds on the first two classes.

## Changes, each by itself

| Change | Effect |
|---|---|
| The second list | Subset sum with 100 items of 1e10: over 4 s to under 0.3 s |
| Coarsening the step function until the states cost more, instead of a fixed size | Mixed: 0.61 to under 0.3 s on one instance, 1.1 to 1.9 s on another. Kept, because the function then exists at every stage |
| Refuting wide gaps first, which are cheaper than narrow ones | 6.0 to 2.1 s on the public instance with 600 items and 1e10, 6.8 to 4.8 s on a generated one, 1.8 to 3.4 s on another |
| A merge without branches | 28 ns a state instead of 15: clustered lists merge in long runs, which are predicted. Reverted |
| Charging unused capacity in the step function; 100 levels instead of 16 | None measurable; reverted |

Not built: splitting one pass over several threads. It is the next step for the hardest instances, whose
time is all in merging lists of millions of states.
