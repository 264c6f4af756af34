# Branching on sums

**Problem.** On real railway models a branch on one column gains almost nothing: bab6 closed 8% of its remaining gap in 2,315 nodes. A prototype with
359 row-pair and equal-cost sums passed that bound after 35 nodes. [node-selection.md](node-selection.md) had rejected sums, but had added one for each row without choosing.

All figures are single runs on a loaded machine, where times vary by 30%.

## Which sums

There are 600 to 7,000 fractional candidates at a root. The table has the best of 20 that each rule chose: the gains of both children, in percent of the gap.

| Model | Most fractional column | Row pairs by fraction and size | All kinds by mobility | Kind |
|---|---|---|---|---|
| bab5 | 3.3, 17 | 2.4, 1.0 | 7.1, 46 | Cost limit |
| n3div36 | 1.9, 19 | 3.8, 5.8 | 3.7, 65 | Row |
| roll3000 | 4.9, 8.3 | 0.3, 0.2 | 4.0, 80 | Row pair |
| core2536-691 | 3.5, 19 | 7.3, 32 | 15, 40 | Row |
| dc1c | 1.6, 3.4 | 2.4, 3.6 | 1.7, 42 | Cost limit |

No kind wins, and the ranking matters more than the kind. The mobility here is how much a sum had moved in the children solved so far.
Random directions from the basis estimate it as well, for the cost of a few pivots. Percent of the gap closed by 64 best-first nodes with 6 probes each, under the optimum as a cutoff:

| Model | Columns | 200 sums from the root | Sums at each node | The same by random directions |
|---|---:|---:|---:|---:|
| bab5 | 6 | 41 | 34 | 35 |
| n3div36 | 7 | 47 | 48 | 55 |
| roll3000 | 29 | ends at 61 | ends at 34 | ends at 35 |
| blp-ar98 | 20 | 25 | 28 | 30 |
| nsrand-ipx | 18 | 16 | 20 | 21 |
| sp98ir | 44 | 53 | 54 | 53 |
| germanrr; dc1c (32 nodes) | 4; 15 | | | 14; 18 |

## How the tree names a sum

| Option | Verdict |
|---|---|
| Columns that a restart of the tree appends | Needs a ledger command, a blob and a new epoch, and each selection discards the tree |
| Rows that exist only in a node's LP | Loses propagation, conflicts and lockstep probing |
| **An id that encodes the members** | No stored state and no restart. Each thread can choose its own sums |

The price is a fixed family of sums with unit coefficients, whose encoding can never change.

## In the search

One thread, 20 s, the optimum as a cutoff, no heuristics. The time, or the dual gap:

| Model | Before | Mobility orders the columns | And sums |
|---|---:|---:|---:|
| roll3000 | 7.0 s, 1,257 nodes | 8.0 s | 3.8 s, 31 nodes |
| n3div36 | 3.5% | 3.5% | 1.2% |
| swath3 | 1.8% | 6.5% | 16 s |
| bab5 | 0.95% | 0.86% | 0.74% |
| sp98ir | 10.5 s | 6.3 s | 9.1 s |
| dc1c | 0.371% | 0.373% | 0.377% |
| rococoB10-011000 | 20.4% | 20.6% | 21.8% |
| rmatr100-p10 (14 s) | 3.3% | 3.5% | 5.0% |

The last two rows are losses, whose cause is not established.

## What failed

- **Propagating long sums.** Each fixed member rescans the equation, so one kernel of tbfp-network took 24 s and overran the time limit. Sums of over 100 members are now rows of the LP only.
- **Trusting the mobility of reliable columns,** and of unprobed ones at full value: seymour1 had a gap of 0.30%, against 0.16% without either.
- A fourfold objective step, a later saturation of the score, a reliability of 32 and a tenth of the conflict weight were within the noise.

## Sifting in re-solves

Pricing took up to 30% of a node, and sifting was sized by the rows, of which most are slack. It now keeps 3 columns for each basic column.
With 3 or 4, children of the root took 0.3 to 0.85 times as long on five wide models. With 2, core2536-691 needed three times the pivots.

## How many candidates to probe

At the roots of six models, 200 candidates each were solved to the end. The gains have a heavy tail. Below is the geometric mean of both gains of the chosen branch, in percent
of the gap, averaged over random halves of the best 100 by mobility. A probe has 40 pivots.

| Model | First by mobility | Best probe of 8 | Of 16 | Of 50 | Best 3 of 16, solved | All 50 solved |
|---|---:|---:|---:|---:|---:|---:|
| germanrr | 1.4 | 4.7 | 5.1 | 5.2 | 5.5 | 6.2 |
| dc1c | 3.8 | 3.7 | 3.8 | 2.4 | 3.9 | 3.9 |
| blp-ar98 | 2.9 | 2.4 | 2.4 | 2.6 | 3.2 | 3.3 |
| nsrand-ipx | 0.6 | 3.1 | 3.1 | 3.3 | 3.2 | 3.3 |
| n3div36 | 3.3 | 6.6 | 6.7 | 6.6 | 7.1 | 7.7 |

The columns for 50 probes and for 3 solved candidates also weigh the probes by mobility. The tree had probed over 100 candidates at a node. It now stops after 12 without a better one, and after 16 at
the top if the probes are truncated. For the same reason, **strong branching across processes was not built**: more candidates add little.

Solving the best three at the top of the tree looked worthwhile here, and lost in whole jobs, because the other threads wait for those nodes. Without it and with the shorter
lookahead, 8 threads had 595 nodes of dc1c instead of 333 after 60 s, and a dual gap of 0.177% on blp-ar98 instead of 0.216%. germanrr had 0.370% instead of 0.351%.

## Sums against columns

One thread, 70 s, the optimum as a cutoff. The gains of a sum count with a factor:

| Factor | rococoB10-011000 | seymour1 | rmatr100-p10 | germanrr | bab5 | n3div36 |
|---|---:|---:|---:|---:|---:|---:|
| 1 | 16.5% | 29 s | 42 s | 0.367% | 0.40% | 61 s |
| 0.7 | 15.6% | 26 s | 41 s | 0.385% | 0.47% | 0.46% |
| 0.4 | 16.3% | 26 s | 43 s | 0.392% | 0.68% | 0.76% |

The factor is 0.85, which lies between the runs. It does not remove the loss on the first three models: without any sums, 15 s gave gaps of 22.4%, 0.24% and 4.0% against 22.6%, 0.35% and 5.0%.
