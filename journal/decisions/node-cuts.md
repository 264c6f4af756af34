# Cuts at expensive nodes

**Problem.** On real railway models the root's cuts close most of the gap (germanrr 88%, bab6 93%), and the LP of a child evades them. A node took 0.5 to 4 s, and a job on
8 threads had 1 to 255 nodes after a minute. [Local roots](local-roots.md) come only after dozens of nodes, and cost the open nodes their bases.

All figures are single runs. Between equivalent settings, the remaining gap moved by up to 12%, and a solve time by 15% or more.

## What cuts at nodes give

A prototype with best-first search, 6 probes at each node and the optimum as a cutoff. Percent of the root's gap closed after 32 nodes, with the seconds:

| Model | Root cuts only | Slack cuts leave, violated earlier ones return | And 1 round of separation | And 3 rounds |
|---|---:|---:|---:|---:|
| germanrr | 14.7, 40 | 17.6, 46 | 23.7, 55 | 26.8, 90 |
| dc1c | 13.0, 30 | 14.1, 22 | 10.5, 27 | 17.1, 37 |
| blp-ar98 | 14.6, 10 | 36.3, 12 | 23.6, 16 | 38.1, 24 |
| n3div36 | 33.4, 11 | 38.3, 10 | 49.9, 12 | 45.4, 22 |
| nsrand-ipx | 16.3, 4 | 19.3, 6 | 19.4, 6 | 26.6, 9 |
| bab5 | 71.3, 6 | 65.0, 9 | ends at 23 nodes, 7 | ends at 26, 9 |

The prototype could also take back the cuts that the root loop had dropped. The search has only those of the final root LP.

## Design

| Option | Verdict |
|---|---|
| A local root at each node | Presolve changes the columns, so no basis survives |
| Cuts that are valid everywhere | They could be shared, and conflicts would stay valid. But a branch on a sum puts it at no global bound. Not measured |
| **Local cuts in the hint of a node** | The basis names its own rows, so it also fits later generations of the root. The ledger stores nothing |

The prices: a task rebuilds the LP one to four times, an LP with a local cut yields no conflict, and a node that moves to another process loses its cuts.
So a node must cost 6 changes of the rows. A round is judged by its gain in typical branches, over its work in nodes.

## In the search

One thread, 70 s, the optimum as a cutoff, 20 rounds at the root, no heuristics, 32 runs at once. The dual gap in percent, or the time:

| Model | No node cuts | Exchange without separation | With separation | And no postponement | Instead, 3 times the work for sums |
|---|---:|---:|---:|---:|---:|
| germanrr | 0.366 | 0.354 | 0.367 | 0.351 | 0.359 |
| dc1c | 0.332 | 0.329 | 0.327 | 0.317 | 0.316 |
| dolom1 | 0.640 | 0.622 | 0.622 | 0.631 | 0.626 |
| bab5 | 0.426 | 0.575 | 0.404 | 0.186 | 0.341 |
| blp-ar98 | 0.324 | 0.306 | 0.248 | 0.242 | 0.242 |
| n3div36 | 54 s | 57 s | 61 s | 49 s | 60 s |
| nsrand-ipx | 0.313 | 50 s | 0.313 | 47 s | 0.313 |
| rmatr100-p10 | 33 s | 36 s | 42 s | 38 s | 46 s |
| seymour1 | 29 s | 32 s | 29 s | 25 s | 31 s |
| rococoB10-011000 | 18.4 | 16.5 | 16.5 | 17.3 | 16.5 |
| sp98ir | 13 s | 16 s | 11 s | 14 s | 17 s |

The last two changes are both in the search, and were not measured together in this way. The gain is far smaller than the prototype promised. These trees have only
4 to 13 doublings, while a gain at each level pays over many. I expect more in long runs, and did not measure one.

## What failed

- **Postponement.** A solved node far above the best bound returned to the queue before its cuts and probes, to save those of the nodes that are never expanded. It lost on 8 of
  the 11 models. The cause is not established. A resumed node counts as one without pivots, which lowers the probing of the others.
- **More rounds,** with a third of the required efficiency: better on 4 models and worse on 6.
- **Path reduced costs.** Dual ascent along the rows with side 0 gives each arc the reduced cost of its best path. At the gap of bab6 it leaves 82,700 columns instead of 90,600,
  and on bab5 11,700 instead of 14,900. Not built.
- **Ending a node LP early,** at a primal infeasibility of 0.01, saved at most 10% of the pivots. At 0.1 it saved up to 25%, and lost up to 11% of the gain.

## What remains

The best of 200 branches closes 4 to 8% of the gap that the cuts leave on germanrr and dc1c, and the tree closes about 3.5% with each doubling. A proof within minutes needs
stronger branches or cuts, and not only faster nodes. The incumbents are also 0.2 to 0.7% above the optimum after a minute, which is as much as the bound lacks.

An interior point method was not built. A prototype had given rail03 a basis, but neither a better bound nor a fast tree: its children still took 35 s each.
