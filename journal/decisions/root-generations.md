# A stronger root from many cut loops

## Problem

On 32 machines, roll3000 sometimes had a gap of 5% after 30 million nodes, where one machine needs under a minute. Each
process kept its own root for the whole job. One that had dropped its cuts finished first, won the race, built the top of
the tree, and then held the bound down with its weak LP.

## Steps

**1. Seeds in the simplex, and one merged root.** The seed selects the perturbation, so each process ends in another optimal
basis, and gets other cuts. A combiner adds the violated ones of all offers to its LP, and publishes the result. The first
roots of roll3000 were at 12,516 to 12,717; the merged one was at 12,763 with fewer nonzeros (optimum 12,890).

**2. Generations.** Each process runs a further cut loop on the merged root. This was meant as a side effect, and gave most of
the gain on blp-ar98: from 6,147 to 6,184 in 12 s (optimum 6,205).

**3. A restart of the tree** when the root has gained much of what the tree has. All racers then build the top of the new tree
for 8% of the time so far, with the pseudocosts of the old one, and the highest bound wins.

16 processes of 4 threads, 30 s, one seed:

| Model | Own roots | Steps 1 and 2 | And 3 |
|---|---|---|---|
| roll3000 | 21.3 s, 473,000 nodes | 7.1 s, 24,000 nodes | 4.6 s, 5,200 nodes |
| nsrand-ipx | 0.84% | 0.23% | 0.22% |
| blp-ar98 | 0.74% | 0.47% | 0.32% |
| icir97_tension | 0.13% | 0.27% | 0.20% |

The bound of icir97_tension is the same in all three; its incumbents differ.

**4. The same on one machine,** with a quarter of the threads. 8 threads, 50 s, one seed; the time, or else the bound:

| Model | Without | With |
|---|---|---|
| blp-ir98 | 2,335 of 2,342 | 7 s |
| lotsize | 1,230,362 | 1,411,729 |
| ic97_potential | 3,903 | 3,925 |
| nsrand-ipx | 50,822 | 50,945 |
| roll3000 | 15 s | **12,862** |
| beasleyC3 | 748 | **741**, with a fifth of the nodes |
| swath3; nh97_tension | 6 s; 1 s | **10 s; 4 s** |

Cuts that pile up slow the nodes by more than their nonzeros suggest. Counting their entries three times, and keeping a tree
that has closed 80% of its gap, changed little: roll3000 was still unfinished with two seeds.

**5. Retries.** Two cut loops often fail where 16 would not, and one failure ended the generations. They are now repeated
after pauses that double, rejected offers stay in the pool, and half of the loops start without the earlier cuts. roll3000
then took 12, 13 and 17 s, but that build also has conflict learning and local roots, so the share of this step is unknown.

## Not built

- Strong branching for the top of the tree on many machines. The race after a restart uses them for that top instead.
- A late process still solves its own root before it adopts the published one.

## Loops that gain fast

The first loop of bab6 ended at its work limit with half of its gain to come. Each later one ended at its deadline, and the merge then repeated its pivots. Now no budget ends a concurrent loop while the
last third of its rounds closes 1.2% of the gap, and a merge starts from the LP of the process's best loop. With both, and a share of 4%, the simplex root of bab6 passed -285,700 after 25 s on
8 threads, instead of 52 s. That build also had faster pricing and a stronger first-order root. The share of 1.2% gave germanrr a dual gap of 0.336% instead of 0.351%, and dc1c 0.317% instead of 0.308%.

One loop that never ends was not built: the LP of bab6 stalls for many rounds, and a new seed ends that. While [nodes have their own cuts](node-cuts.md), a generation follows at once only after a gain of 5%.
Pauses four times as long changed nothing beyond the noise.
