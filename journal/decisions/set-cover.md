# Bounding and heuristics for set cover

## Problem

On dense covers (scpnre: 500 rows, 5,000 columns, 10% density) the LP gap is 25% or more, so the tree
has tens of thousands of nodes, and a simplex pivot touches a dense basis. HiGHS does 250 nodes a
second on one thread. What matters is the cost of a bound that is nearly as strong as the LP's.

All figures: one thread of a loaded 32-core AMD EPYC (Zen 5), single runs, no presolve, the cutoff at
the optimum. Times vary by about 30% between runs; node counts are exact.

## Representation

A node holds its uncovered rows and free columns as two bit matrices, extracted from the parent's
with `pext`. A product with the matrix is one masked 16-lane add for each 16 entries of each row with
a nonzero multiplier. At 10% density that is 1.6 nonzeros an instruction, against about 0.5 for index
lists, and it needs no gather. 16-bit lanes would double the rate; not built, because the product is
52% of the profile (vector updates 16%, extraction 11%) and overflow would need its own certification.

Roofline: a typical scpnre1 node has about 120 nonzero multipliers by 250 columns and 90 nonzero values
by 300 rows by estimate, which is 3,600 masked adds, or 1,800 cycles at two a cycle. Measured: 24
microseconds a node at 19 iterations, about 4,500 cycles an iteration with extraction and fixing.

## Multiplier updates

| Method, 30 iterations a node | scpnre1 | scpnrf1 | stein45 |
|---|---|---|---|
| Deflected subgradient, Polyak steps (not tuned) | over 8 s | 1.46 s, 70k nodes | 0.53 s, 69k |
| PDHG, primal weight 0.3, step 1 | over 8 s | 5.35 s, 270k | 0.86 s, 88k |
| PDHG, primal weight 1, step 1 | 7.8 s, 293k | 1.46 s, 73k | 0.69 s, 74k |
| PDHG, primal weight 3, step 1 | 6.4 s, 188k | 1.17 s, 55k | 0.53 s, 65k |
| PDHG, any weight, step 1.5 | diverges | diverges | 2 s, 300k |

PDHG won, and its primal iterate is a branching signal at no cost. Each further change by itself,
from PDHG with weight 3 and step 0.8 (scpnre4: 118k nodes, scpnrf1: 40k):

| Change | scpnre4 | scpnrf1 |
|---|---:|---:|
| Steps from 30% of the full row and column sizes, not the active ones | 202k | 69k |
| Extrapolation 0.5 instead of 1 | 156k | 47k |
| Primal weight 6 | 101k | 34k |
| 16 iterations | 238k, slower | 73k, slower |
| 60 iterations | 73k, slower | 26k, same time |
| Up to 64, stop when the trend cannot reach the target | 134k, 24% faster | 50k, 30% faster |
| Branching score times cost | 65k | 29k |
| Branching score without the column size | 180k | 44k |
| Score `x (1 - 0.9 x)` instead of `x` | 100k | 40k |
| Bound again after 30% of the columns are fixed | 113k, 29% faster | 36k, 32% faster |

All together, scpnre1 went from 188k to 33k nodes.

**Wrong guess:** that the active submatrix stays the same during one call. On rail507 many columns
become active at once, and the iteration diverged (core bound 156 instead of 172). Recomputing the
steps each 8 iterations from the current active set alone was worse (146). A decaying activity fixes
it: 171.3 with decay 0.5, where one round still diverged, and similar with 0.9. The engine uses 0.8,
and shortens the steps when an iterate collapses. That costs nodes on scpnrf1 (62k instead of 34k) and
no time.

## Heuristic

Dives on a priced core, with row-weighting local search at each step. With the diverging multipliers
rail507 stayed at 182 to 184 after 6 s; with stable ones it reaches 175 in under 1 s. Ten times more
local search made it worse (184 to 187), so the dive is what works on rail models; on scpnre, scpnrf,
scpnrg1 and scpnrh1 the local search finds the best known value within 0.25 s.

Seeds that reach 174 on rail507 within 4 s on one thread, of 8:

| Change | Seeds |
|---|---:|
| Local search that grows with each restart | 1 |
| No growth (the base of the rows below) | 4 |
| Local search of 30 instead of 100 visits a nonzero | 7 |
| One round of multiplier updates a step instead of 3 | 6 |
| 6 rounds; other fixing shares, noise levels and neighbourhood sizes | 0 to 3 |

Many cheap dives beat few careful ones. With both gains, and growth only where the relaxation is weak,
9 of 12 other seeds reach 174 within 3 s. rail507 was the tuning instance.

On a wide cover the engine's root took 2 s (rail516, 36,000 columns). Publishing the bound of the
priced core instead closes that model in 0.85 s, against 2.5 s.

Inside the full solver only 5 of 10 seeds reached 174 in 10 s, because the heuristic got one step for
each turn among ten others. With 40 steps a turn, 8 of 10 do.
