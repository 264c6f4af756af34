# Conflict learning and the conflict search

**Problem.** Of the 77 tuning models of `bench/lists/real.list`, 14 were solved in 60 s on 8 threads. Many losses have an LP
that says little: net12 was 31% from its bound after 702 nodes, and rocI-4-11 had no solution after 741,166.

Figures are single runs of 30 s on 8 threads, each model always on the same machine. `a/b` is the distance in percent
of the objective and of the bound from the optimum. Repeats differ by a factor of 2 to 4 (CMS750_4: 3 to 20 s), so only
a change from unsolved to seconds means anything.

## Steps

| Model | Before | Learning in the tree, and the conflict search at a trial share | Conflict search alone, 1 thread | Both, with the adaptive share |
|---|---:|---:|---:|---:|
| CMS750_4 | 0/0.4 | 7.8 s | no solution | 5.8 s |
| net12 | 19/35 | 5.3 s | 5.3 s | 6.1 s |
| neos-5107597-kakapo | 4/74 | 25 s | 0.25/96 | 12 s |
| swath3 | 0/7.8 | 10 s | 1.1/16 | 9.6 s |
| ns1208400 | 11 s | 5.0 s | 6.4 s | 5.0 s |
| nh97_tension | 1.2 s | 0.6 s | 1.4 s | 0.3 s |
| lectsched-5-obj | 33/25 | 4.2/29 | 25 s | 13 s |
| comp07-2idx | 166/0 | 83/0 | 67/0 | 18 s |
| bnatt500 | unsolved in 60 s | | 7.7 s | 7.4 s |
| Solved, of a set of 32 | 3 | 9 | | 11 |

The second column also has objective propagation, conflict scores and the rule for degenerate nodes. They were not measured apart.

- **The share follows the mean number of decision levels in a conflict.** It was 4 to 15 on the models that the search
  solved, and 80 to 10,000 on set partitioning and covering models, where it is useless. The signal has false positives:
  radiationm18-12-05 (13) and icir97_tension (15 to 26) give it up to a fifth of their time for nothing.
- **Literals on continuous columns stay in a conflict**, except at the implication point. Their complement is not strict, so a
  backjump to one would not make progress.
- **Shortening had a fixed budget of 200,000 entries** and took 17% of traininstance6. It is now a multiple of the cost of
  finding the conflict.
- **Each new root used to replace the search**, with its conflicts and its share. lectsched-5-obj was unsolved in one such run,
  and took 6 to 9 s in six runs afterwards.

## No measurable effect

On 16 or 32 models, by solved count and mean rank: strong branching on degenerate nodes (8 solved against 7), a conflict
weight of 0.1 instead of 0.01, and analyzing 30% instead of 2% of the nodes that the cutoff prunes. Putting columns with a cost
at their cheaper bound in 30% of the attempts was added for diversity, and not measured by itself.

## rocI-4-11

Its rows model a strict inequality with 0.150001 against 0.15, which is the feasibility tolerance. The search finds
-6,020,303, which `check` accepts, and the published optimum is -6,020,203.
