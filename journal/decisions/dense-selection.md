# When the dense engine is used

## Problem

The dense engine has 3 to 80 times the node rate of the sparse one, but no cuts, propagation or strong
branching. Either can win by orders of magnitude.

Seconds on one thread of a heavily loaded machine, single runs, limit 3 s (a dash).

| Instance | Density | Sparse | Dense, no cuts | Dense after the cuts |
|---|---:|---:|---:|---:|
| mas76 | 0.90 | - | 0.29 | 0.43 |
| markshare_4_0 | 0.90 | - | 0.43 | 0.81 |
| pk1 | 0.24 | - | 0.48 | 1.04 |
| misc07 | 0.16 | - | 1.61 | - |
| misc03 | 0.13 | 0.40 | 0.013 | 0.20 |
| lseu | 0.12 | 0.77 | 0.014 | 0.31 |
| p0201 | 0.07 | 0.35 | 0.012 | 0.40 |
| bell5 | 0.03 | 0.31 | 0.14 | 0.14 |
| p0548 | 0.02 | 0.043 | 1.49 | 0.043 |
| pp08a | 0.015 | 0.36 | - | 0.79 |
| vpm1 | 0.01 | 0.012 | 1.33 | 0.005 |

## Rule

1. A density of at least 0.13, or at most 64 columns that are all binary: dense, without the root LP
   and its cuts. The second condition is for problems like stein45 (0.4 s instead of over 3 s).
2. Otherwise structure does not tell lseu from vpm1. The dense engine gets a bounded attempt at the
   whole proof: 20 ms ahead of the root, 0.3 s beside it with three or more threads, and 3 ms in a
   sub-MIP. lseu then takes 6 ms and p0201 11 ms; p0548 and vpm1 lose 10 to 20 ms.
3. After the cuts: dense up to 100 rows.

The limits were chosen on these instances and 17 others of MIPLIB, and not checked on further ones.

A loss: on ej (one equality, three unbounded integers) neither engine finishes, and the dense one finds
no solution in 3 s where the sparse one finds a poor one. Its dives there have no end, so a dive now
returns to the queue at depth 1,000.

Shrunken problems reach the dense engine through restarts and sub-MIPs. Handing over single nodes of the
sparse tree was not built.
