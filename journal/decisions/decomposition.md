# Decomposition

Two hundred regions that are each proven optimal in about 2 core-seconds stayed at a gap of 0.2 to 0.9% as one model.
The figures here are single runs of intermediate versions, on 4 machines with 8 cores unless stated.
[Benchmarks](../../docs/benchmarks/decomposition.md) has the current ones. *Joined* models are those of `join_models.py`,
whose blocks close in one task. *Regions* are those of `bench/models/generate_regions.py`, where about half of the size does not.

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

## Second design: claimed shares, own cuts and an anchored bundle

The sections above describe the first design. *Small* models have 100,000 variables and ran on 8 threads. Other parts of
the solver changed between these runs, and machines differ in speed.

### Shares

A weight of 1.5 gave a pass 40 to 50% of the threads. The source now claims a minimum share, and its weight is 0.4.
Together with a crossover of adjacent blocks, the small linked and shared models went from 35 and 32 s to 21 and 19 s.

- A falling claim left the kind in debt, and its combiner had no thread for 40 s. No debt now takes a kind's last thread.
- Beside a leading tree, the root relaxation of a small model got no thread in 15 s, so linked blocks never started. With
  an LP of their own and a third of the threads, the audit test's model goes from a gap of 11% at 15 s to 0.04% at 1.7 s.

### The slowest block

One of 50 regions takes 23 s alone, for 758 nodes. Strong branching is 60% of that.

| Small unlinked model | Seconds |
|---|---|
| First design | 35 |
| 97% of the threads | 33 |
| - and window cuts, which each continuation repeated | over 60 |
| - - and roots kept between the tasks of a block | 19, 22 |

| 16 rail models of 2,000 and 3,500 variables, one thread, at most 12 s each | Total seconds |
|---|---|
| Default settings; reliability 1; five times the heuristics | 95; 98; 88 |
| 20 further rounds of row, zero-half and elimination cuts | 62 |
| - and lift-and-project on 24 rows; also on 64 rows | 63; 61 |

Branching on a block's part of a fleet row gained about 120 of 4.31 million in two passes with root cuts, and lost 570 in
one without. A first trial showed 600, but had bounded the sums wrongly.

### Multipliers

Each heuristic round moved the centre, and the step grew whenever the heuristics failed to refute it. One pass then lost
5,400, more than the job's gap. Now only a pass of proofs moves the anchor and adapts the step. A step that was taken after
one round predicted 5,405 and gained 269, so a step needs five rounds.

### Cuts for hard blocks

| Root rounds before one pass (small regions) | 1 | 4 | 12 | 30 |
|---|---|---|---|---|
| Thread-seconds of the root | 2 | 17 | 71 | 280 |
| Root bound, less 3,800,000 | -12,848 | 33,959 | 41,712 | 45,369 |
| Bound of the pass, less 3,800,000 | 41,179 | 43,419 | 45,633 | 47,327 |

**Wrong guess:** that it suffices to claim threads for the root. Per thread-second it was as good as cut loops in the blocks,
and one small model went from 0.087% to 0.048% at 200 s. But a harder one went from 0.27% to 0.42%, because the heuristics
lost their threads. At full size, round 14 came after 116 s.

| Full-size regions | Gap at 120 s | 200 s | 300 s |
|---|---|---|---|
| First design | 0.56% | | 0.16% |
| Threads for the root, and a pass at once | 0.66% | 0.27% | |
| Two cut passes in the blocks | 0.47% | 0.20% | |
| Three, and no second sample | 0.38% | 0.18% | 0.128% |

| LP bound of 12 regions, less 1,500,000 | Pass 1 | 2 | 3 | Nonzeros |
|---|---|---|---|---|
| Window cuts | 89,970 | 92,011 | 92,665 | 504,000 |
| - and Gomory cuts | 92,815 | 94,362 | 95,102 | 596,000 |
| - - of at most 200 entries (kept) | 92,533 | 94,103 | 94,875 | 423,000 |
| - - of at most 400, with a coefficient ratio up to 1e5 | 91,087 | 93,036 | 93,705 | 484,000 |

New multipliers added 284 to the first of those passes, and 1,000 warm iterations gave 95% of that. Other LPs had not
converged after 2,000. In one run, two blocks had bounds below -1e9 after their tasks. Detection had split two
networks, and the cuts had no length limit. Both were changed, and an unfinished root now gets a first-order bound; which
of them was the cause is not known.

Seeding the improvement in the blocks with a gap showed no gain in its one comparison (0.45% against 0.42%), on a model
where a third of the blocks was open. Of the searches of adjacent blocks, crossovers and restarts of one block gain most
per second. Searches of four blocks around the LP solution gained almost nothing, and were removed.

At 0.12%, the gap of 19,800 has 11,300 in about 19 open blocks and 1,200 in known multiplier gains. The rest is the duality
gap, the schedule and the frozen multipliers, which are not told apart. Merging does not start while the open blocks dominate.

### Models where blocks do not pay

- `districts` has 266 small blocks and one with half of the columns. At 50,000 variables, solving the small ones adds 800
  to an LP value of 4,277,011, at a gap of several percent. So no pass over a subset of the blocks was built. `refueling` has no blocks.
- After 20 root rounds, a pass adds nothing on bab5 and bab6, and 172 of 19.6 million on unitcal_7.

### Audit

A block bound can end a job before the next state is saved. So an audited job reports a bound only once the leader has
announced a state that proves it. The parts of a block became one tree with refinements, which the checker replays with the
code for the job's tree. The defect `DropBlockLeaf` first dropped a task's own leaves, and was missed, because most tasks close them.

## Not tried

Branching on links; projections of linking rows into the blocks; block bounds as cuts for later multipliers; a basis from
the cut loop for the proof; keeping a block's tree through a cut pass. The last is the most promising: each cut pass
discards trees that had added about 2,500.
