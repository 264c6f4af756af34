# Cuts

## Problem

Cuts must never remove a feasible point, also with coefficients of 1e10, and they must cost less than the
nodes that they save. On the full-size model they must work without a simplex basis.

## One derivation for all separators

Row activities are variables like the columns, so every aggregation is an identity whatever its multipliers
are. Paths, tableau rows, elimination and zero-half only propose multipliers. One accumulator sums them with a
running error bound, and one rounding routine makes the cut. Double-double arithmetic was the alternative; it
shrinks the error but does not bound it.

That accounting missed one error. The rounded coefficient `floor + (w - floor - f) / (1 - f)` has an absolute
error of 1e-16, not a relative one. For the slack of a row with coefficients of 1e10, `w` is 1e-10 and the
range is 7e9, so a cut was wrong by 1e-7 and a solve lost its optimum (1 of 30,000 random problems). The
coefficient is now measured from the ceiling and rounded down. The validity test had no range rows with large
coefficients that survived presolve; it has them now, and four of its five tests fail on the old code.

## Columns without a finite bound

The error bound first assumed that such a column stays within 1e6, which is not a proof. It also relaxed sides
by about 1e-8, and solutions at those vertices came back with that much noise. Now the error of such a
coefficient is tracked exactly (two-sum and a fused multiply-add, so that exact cancellation leaves nothing) and
moves the coefficient toward the column's one bound. A cut that is inexact on a free column is dropped.

| Step | MIPLIB 3: gap closed after presolve | Gain of the cuts: 12 `rail` models | 45 fixed-charge flows |
|---|---:|---:|---:|
| Assumed magnitude | 57.0% | 100% | 87% |
| Bounds implied by the rows, else the safe direction | 56.5% | 98.0% | 86% |
| Also fractions down to 1e-7 for a demand under a big-M, and paths from integral flows | 57.3% | 96.9% | 99% |

The flow column is relative to the best of the three on each model. On `rail`, leasing leaves the parking
columns unbounded, so residues stay in the cuts. The loops therefore also use the bounds that an objective limit
implies: the cutoff in the simplex loop, and 100 times the first bound in the first-order loop, whose bound is
capped at that limit. At 40,000 variables, 24 rounds then reach 961,843 against 961,796 with the assumed
magnitude. On the four `rail` models of the benchmark page, both versions close 98.2% of the gap.

## Each separator by itself

Mean share of the gap closed, in %. `rail` and `crew` are six generated models, two of them measured against
a poor incumbent. Measured before the last two changes of the next table.

| Separator | MIPLIB 3: alone | All others | `rail` and `crew`: alone | All others |
|---|---:|---:|---:|---:|
| None (presolve) / all | 18.8 | 58.0 | 55.0 | 61.9 |
| Mixed-integer rounding | 45.3 | 55.4 | 56.9 | 61.3 |
| Gomory | 44.0 | 52.3 | 58.3 | 60.7 |
| Flow cover | 36.3 | 57.5 | 55.6 | 61.8 |
| Zero-half | 23.1 | 57.1 | 59.1 | 59.3 |
| Knapsack cover | 22.6 | 58.9 | 55.2 | 61.8 |
| Clique | 21.9 | 57.4 | 55.0 | 61.9 |
| Implied bound | 20.7 | 57.7 | 55.4 | 61.9 |

Knapsack covers add nothing beside rounding cuts on these sets. Differences below one point are noise: a
changed constant moves single instances by ten points in either direction.

## Effort

| Change | Effect |
|---|---|
| First version: 2 million operations per separator and round | 60.6% on MIPLIB 3 in 1.7 s on average; nw04 took 25 s, and l152lav ten times its tree |
| Work in proportion to the nonzeros; one direction of an aggregation instead of both | About 0.2 s, at nearly the same bound |
| The stall threshold grows with the time spent | 58.0% in 0.13 s. A fixed low threshold took fixnet6 from 0.6 to 4.5 s; a fixed high one left exp-1-500-5-5 and sp150x300d unsolved |
| Paths also cancel general integers (`x <= 2 * duties` in a traction row) | Rounding cuts alone at 5,000 variables: 134,386 to 134,646; MIPLIB 3 unchanged |
| Without an incumbent, the gap counts as 1% of the objective; less work with few rows | nw04: 4.2 s to 0.14 s of cuts, and 2.5 points less of its gap |
| Up to 8 times the work where the cuts have gained over 1% of the objective | neos17: 24% to 79% of the gap, and solved in 2 s instead of a gap of 18% at 6 s; fixnet6: 0.5 to 1.1 s |

Removing the longest cuts at the end, when the bound fell little, was tried and dropped. The shifted geometric
mean over 27 solves was 0.84 s without it, and 0.92 and 0.79 s with two thresholds, which is noise. The limits
on parallelism (0.3 to 0.95), the weight of the length and the pool age also changed nothing beyond noise.

## Cuts at first-order points

Without Gomory cuts, the simplex loop came within 0.1 to 0.2% of its full bound at 3,000 and 5,000 variables, so
the basis is not essential. Figures below are certified bounds at 30,000 variables after about 30 s on one
thread. The LP value of the presolved model is 703,050.

| Change | Bound |
|---|---:|
| Rounds of 3,000 iterations, values within 2e-3 of an integer rounded, cuts of up to 300 nonzeros | 711,200 |
| Rounds that grow from 400 iterations, rounding within 3e-4, cuts of up to 1,000 nonzeros | 712,600 |
| No rounding of the values | 714,000 |
| Rows with a slack of up to 0.1 count as tight (0.05 was chosen) | 714,200 |
| Without Gomory cuts from elimination, at rounding within 3e-5 | 713,300 instead of 713,900 |

Rounding the iterate was meant to remove noise, and was the largest mistake. The likely cause is that thousands
of small values carry real activity, so that tight rows look slack after rounding. Block size (250 to 1,200
rows), three times the separation work, and cuts of 3,000 nonzeros changed the bound by less than 0.03%. At 5,000
variables this loop reaches 120,305, against 120,252 for the simplex loop with a low stall threshold.

## A Lagrangian bound from blocks, not adopted

The remaining gap is in the crew part: at 5,000 variables, the gap after 40 s is 2.0% with only the duties
integer, and 0.14% with only the locomotives integer. The prototype (commit "Prototype a Lagrangian bound from
integer programs on row blocks") clusters the rows, divides the reduced costs and duals among the clusters, and
solves each as an integer program.

| Model | Bound with cuts | Block size in rows | Gain | Time |
|---|---:|---:|---:|---:|
| 5,000 variables | 120,305 | 400 (7 blocks) | 254 (0.2%) | 6.5 s, 1 thread |
| 30,000 variables | 714,162 | 400 | 24 | 3 s, 3 threads |
| | | 1,000; 11 of 14 blocks unsolved in 5 s | 594 (0.08%) | 20 s, 3 threads |

Blocks that can be solved quickly have almost no gap left after the cuts, so further local cuts would gain
little as well. Adding the block bounds as rows and repeating stalled at once (120,316 to 120,365 in six
passes), and at 30,000 variables the first-order engine did not recover its earlier bound on those rows. Larger
blocks with minutes of search each would suit a cluster; `journal/decisions/large-bound.md` shows how little they prove.
