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
