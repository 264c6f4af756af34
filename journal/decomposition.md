# Decomposition

Two hundred regions that are each proven optimal in about 2 core-seconds stayed at a gap of 0.2 to 0.9% as one model.
The figures here are single runs of intermediate versions, on 4 machines with 8 cores unless stated.
[Benchmarks](../docs/benchmarks/decomposition.md) has the current ones. *Joined* models are those of `join_models.py`,
whose blocks close in one task. *Regions* are those of `bench/generate_regions.py`, where about half of the size does not.

## Detection

A partitioner needs the block count and balances the sizes, and neither is known. Clustering with the objective
`links + resolution * sum(size * ln(size))` needs neither, and takes 1 to 2 s at full size.

| Version | Joined, shared columns (200 blocks) | Regions (143 blocks) |
|---|---|---|
| One merge pass per resolution; the level with the least entropy loss | 5 blocks: the clusters lagged behind the resolution, so no plateau showed | |
| Passes until each resolution is stable, and a penalty for few clusters | 214 | |
| Fragments merged into their closest neighbour; links count against a level | 206 | 154 |
| Three times the weight for an unbounded column in an equation | 209 | 143 |
| Nine times that weight in the last step (rejected) | 209 | 142 |

The 11 extra blocks of the regions cut flow equations. At first-order duals those blocks and their master columns had
nearly improving rays, and the sample estimated 10.8 million for a bound of 16.3 million.

The edge weight between clusters estimates a vertex cover, `1 / max(cut degree of the row, of the column)`, so a long
linking row and a shared column each count once. Without a least typical size, many public models fell into thousands of
blocks of 2 to 20 columns.

## Thread share

At the base weight of 0.05, the sample of a joined model got 9 core-seconds in 35 s on 8 threads, and the first pass was
85% done after 240 s. `record_gain` did not help, because early solutions close more of the gap. The weight is now 1.5,
and the source limits its own demand. Three faults of that limit each cost a full-size run or a test: a first pass counted as
stagnant and got 15%; a sample that failed at poor early duals was never repeated; and a sample of all blocks could not
exceed the bound that it had raised itself.

With the full share for a mere forecast, a dozen small public models gave 18 to 50 of their first 80 thread-seconds to
blocks. With 8% for a forecast, 12 of 16 spend under 5 of 140.

## Easy blocks

- The first pass at the root's duals is the best investment. It gives a bound 0.01 to 0.12% below the optimum, and exact points.
- Pricing before it failed. Neighbourhood searches from poor points were still 0.6% above the block optima after five rounds.
- Heuristic pricing overrates trial multipliers. One pass at a predicted gain of 500 lost 440 (25 blocks). Each pass is now compared with the best earlier one, and a loss restores that one with a quarter of the step.
- The schedule is the slower side: the bound is within 0.12% at 45 s, and the rest of the time goes into matching the boundaries of the blocks.
  On 25 blocks the integer master made over 95% of the direct gain, from points that the searches of adjacent blocks also supply. Searches with all links priced had no gain after the first pass, and were removed.
- Block tolerances add up to the job's, so a sum can just miss `optimal`. Each sub-MIP gets a scaled and shifted objective, for a quarter of its share.

## Hard blocks

13 regions of median size 3,500, on 8 threads. The first-order root alone reached 1,870,990 in 200 s, and 0.1.0 had 1,871,740.

| Multipliers and rows | Bound |
|---|---|
| Early duals, blocks with their own cuts, 200 s | 1,868,140 |
| Duals after 22 rounds of root cuts, without those cuts (sample) | 1,862,460 |
| The root's cuts as rows, at a root bound of 1,866,360; a row is in each block that has its columns | 1,869,490 |

Later duals were worse, because cuts across blocks carry a part of the prices. So the decomposition takes over the root's
cuts, and its gain adds to the root's. On the full-size regions:

| Schedule | Bound | Gap |
|---|---|---|
| No pass (the sample failed) | 16,356,600 at 283 s | 0.25% |
| A pass at the first duals, then pricing of all blocks | 16,347,000; the second pass gave 16,315,700 | 0.33% at 302 s |
| A pass after 12 rounds of cuts, no pricing, two thirds of the threads | 16,370,570 at 343 s | 0.16% |
| The same with a third of the threads after the pass, more of them for adjacent blocks | 16,366,950 at 363 s | 0.17% |
| The same, with pricing on the links between blocks that close at once (1,750 in its first pass) | 16,369,500 at 364 s | 0.15% |

A block's tree gains about 0.06% per doubling of its time. Continuing it in four tasks of 10 s, with its pseudocosts,
came within 0.03% of one search of 40 s on two regions. An integer column for a region's fleet, to branch on, added about 0.06% in 20 s; blocks have none.

Block trees are kept in the combiner's published state and not as trees of the ledger. They change with each vector of
multipliers, they can be recomputed, and the ledger then needs no ids or cutoffs per block.

## Other models

- neos-4300652-rahue (91 scenarios) goes from a gap of 74% to 19% in 35 s on 4 threads. None of 15 other public models gained clearly.
- The weekly formulations have no usable blocks. At full size, detection finds none, or parts of up to 79,000 to 229,000 columns. Those start at the 1% share.
  While the limit for that was 100,000 nonzeros, the four parts of a 50,000-variable rail model took 86 of the first 240 thread-seconds.

## Not tried

Branching on links; projections of linking rows into the blocks; block bounds as cuts for later multipliers; averaged or
repaired root duals. The last is the most promising: two runs differed by 0.02% in the bound of their first pass.
