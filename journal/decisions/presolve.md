# Presolve

## Problem

Presolve is serial and runs before any bound exists, so it has to be quick at three scales: a knapsack that
is solved in milliseconds, crew models solved in about a second, and the weekly model with 3 million
nonzeros. It is also where other solvers have most of their wrong answers.

## Design

Rows and columns are sorted vectors with lazy deletion. Activities are recomputed from scratch when a row is
dirty. Incremental activities would be faster on long rows, but they drift, and a big-M term that is added
and removed leaves an error that no tolerance describes. The recomputed sum carries its own error bound,
which is 0 for integer data, so rows with coefficients of 1e10 are handled exactly. Recomputation is 13% of
the profile at full size. Only probing uses incremental slacks, restored from a trail.

Implied integers stay continuous in the output. The invariant that makes this sound: the version in which they
are integral contains an optimum, and every point of the continuous version postsolves to a feasible point.
When an integer column is substituted by implied integers, they are promoted.

Conflicts are explained by deletion, with presolve itself as the oracle. The first plan was an exact record of
reasons, but dual reductions, probing and substitution each need their own argument for why the recorded rows
suffice. With an oracle the record is only a hint, and every reported set has been proven infeasible.

## Each reduction by itself

Geometric mean of the reduced size with one reduction off, relative to all on, over the 43 MIPLIB 3 instances
and three generated models. Measured before symmetry handling was added.

| Off | Rows | Columns | Nonzeros | Largest effect |
|---|---:|---:|---:|---|
| Doubletons | 1.000 | 1.000 | 1.000 | None: implied free substitution and probing find the same |
| Parallel rows | 1.016 | 1.000 | 1.017 | p0033, 94 nonzeros for 75 |
| Switched columns | 1.030 | 1.015 | 1.010 | mkc, 3,212 rows for 1,284; outside the set, neos-787933, 63,708 columns for 1,486 |
| Implied free and slack columns, implied integers | 1.065 | 1.043 | 1.037 | vpm1, 270 columns for 181 |
| Dominated and parallel columns | 1.012 | 1.070 | 1.068 | fast0507, 62,997 columns for 20,330 |
| Nested rows | 1.003 | 1.006 | 1.010 | fast0507, 26,113 columns for 20,330 |
| Probing | 1.008 | 1.007 | 1.008 | bell5, 90 rows for 72 |
| Clique merging | 1.000 | 1.000 | 1.000 | None on this set; it is for edge formulations |
| Integer hulls | 0.992 | 1.000 | 0.996 | Adds rows; see below |
| All of these | 1.181 | 1.167 | 1.166 | |

## Integer hulls of small blocks

The LP gap of the generated locomotive models was 6 to 8%, and single-row rounding cuts closed most of it. The
cause is one row per train, such as `42 x + 64 y + 33 z >= 70` with each column in 0..2. Cuts need rounds of LP
solves, which the full-size model cannot afford, while such a block has at most 27 points. Presolve therefore
enumerates it and replaces its rows by the facets (double description, cached by the set of feasible points).

| `generate rail` | LP before | With hulls, no cuts | Before, all cuts | Optimum | Rows |
|---|---:|---:|---:|---:|---:|
| 2,000 variables, seed 2 | 78,548 | 84,478 | 84,496 | 85,284 | 955 to 1,004 |
| 3,000, seed 3 | 109,419 | 117,204 | 117,675 | 117,798.5 | 1,449 to 1,547 |
| 5,000, seed 4 | 127,873 | 133,445 | 135,539 | unknown | 2,164 to 2,250 |

The hulls are computed before and after the other reductions. When they ran only last, substitution had already
dissolved some blocks: the LP value at 30,000 variables was 702,550 instead of 703,050.

Substituting an implied free column with a cost gave unbounded parking arcs negative costs. The first-order
engine could then certify no bound at all on the presolved model, because the objective no longer bounded
those columns. Such substitutions are refused now, which costs 51 of 27,000 columns. Refusing all fill in
unbounded columns also worked, but left 17% more rows and converged more slowly (a certified 702,255 instead
of 702,829 after 6 s).

## Symmetry

Schreier-Sims rows from verified automorphisms; one thread, 12 s, one run each on a loaded machine.

| Instance | Without | With |
|---|---|---|
| misc07 | gap 7.8% | 8.0 s |
| noswot | gap 4.9% | 11.8 s |
| mkc | gap 1.9% | gap 0.7% |
| misc03 | 729 nodes | 205 nodes |
| b-ball | gap 0.02% | gap 7.1%, with 306 rows added to 19 |
| swath | gap 21% | gap 26% |

After b-ball, the added rows were limited to 10 plus half the row count.

**Precedence rows.** For identical parts whose columns exclude each other, the leaders only fix a triangle: item `k` is in one of the first `k` parts. That leaves
most orders of parts that can be empty. Up to 200,000 nonzeros, a part may now have an item only if its predecessor has an earlier one (the column inequalities of a packing orbitope).
On graph20-20-1rand, with 37 parts, clause learning refutes the value -10 in 674 conflicts; without the rows it had not after 108,000. On neos-2746589-doon, which is larger and has the
triangle only, they gained nothing (4 threads: open at 80 s, against 78 s), so large problems get none.

**Network matrices.** The test for implied integers knew only incidence matrices, which the cycle rows of a periodic timetable are not. Tutte's decomposition recognizes them, and
makes all 281 continuous columns of icir97_tension and all 264 of timtab2 implied integers. The bound of icir97_tension was 6,373 after 38 s in one run and 6,369 after 60 s in another,
against 6,368.8 before (8 threads; the optimum is 6,375). Clause learning alone gains nothing from it: its bound stays at that of the LP.

## Time

| Change | Effect |
|---|---|
| A knapsack gets only row reductions | 5 x 100: 0.31 to 0.08 ms. One row, 10,000 items: 24 to 3 ms, which went to dominance tests that can never fix an item |
| A reduction that found nothing runs again only after 4% of the model has changed | nw04: 0.32 to 0.22 s; air05: 0.12 to 0.10 s and two more columns |
| No probing with a mean row length above 2,000; no pivot search in long rows | nw04: 0.30 to 0.17 s on a more loaded machine |

## Order of rows and columns

Three shuffled weekly models of 400,000 variables took 4 to 17 s on a loaded machine, most of it in cache misses of
probing and of row activities. Presolve now starts from the cluster order of the first-order engine, and the reduced
model keeps it. Times are ranges of three or four runs under a load average of 40 to 70.

| Model | Blocks of 8,192 columns that the rows touch | File order | Cluster order |
|---|---:|---:|---:|
| Partition | 1,738,000 to 361,000 | 14.5 to 17.4 s | 10.0 to 10.6 s (two runs) |
| Connection | 1,531,000 to 509,000 | 7.3 to 11.3 s | 6.1 to 8.5 s |
| Roster | 1,717,000 to 424,000 | 4.3 to 5.9 s | 3.2 to 4.4 s |
| Rail, in the generator's order | 962,000 to 456,000 | 2.1 to 3.2 s | 2.3 to 2.7 s |

Keeping a good file order was built and removed: even the generator's order touches twice as many blocks. Ending a
pass of probing after 60 million entries cut the partition model to 4.2 s, but kept 28,000 columns (10%) that the full
pass fixes, so it was removed too.

## Wrong answers found

The exact oracle found one at seed 2,096, after 1,500 seeds had passed. A bounded continuous column was
allowed to dominate an integer column. The usual argument moves weight until one column reaches its bound,
but whole units can leave the continuous column less than one unit short. The case is a test now, and the
pairing is allowed only with an infinite bound.

## Not done

Cancelling nonzeros with equalities (HiGHS has 20% fewer nonzeros on swath and rentacar), coefficient
strengthening from probing, and dual arguments from bounds on the row duals. HiGHS ends with 18 to 24%
fewer rows on atlanta-ip, mkc and snp-02-004-104.
