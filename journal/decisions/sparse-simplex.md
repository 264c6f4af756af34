# The sparse dual simplex

**Problem.** Crew and rail solves spend about 75% of their time in re-solves of 5 to 200 pivots, each after a few bound
changes or a return to a saved basis. Setup, copying and fixed columns therefore cost as much as the pivots.

Times are from a shared 32-core EPYC VM at load 15 to 75, where identical runs differ by up to 2 times. Shares of a
profile and pivot counts are the reliable figures.

## Structure

- **Append-only Forrest-Tomlin updates.** An update retires a pivot by setting its inverse to 0, and appends a spike
  and a row eta. Nothing is deleted from U, so L and U are shared between saved states, and a save copies only the
  updates and a few arrays of length m. Product form would share as much, but its etas are dense on rail models.
- **Factors in pivot order.** A bitmap of nonzeros replaces the depth-first search of hypersparse solves.
- **One sweep for three right-hand sides**: entering column, steepest-edge products and flips, while the first is dense.
- **A packed working set.** Unfixed columns occupy consecutive slots, in blocks of 8 with no values for entries of 1.
  A fixed column keeps its slot until pricing it has cost as much as a rebuild.
- **Refactorization** follows when the updates have cost as much as one factorization: every 50 to 70 pivots on crew models.

## Changes, each by itself

| Change | Measured on | Before | After |
|---|---|---:|---:|
| One codegen unit (closures were not inlined) | air05, per node | 3,700 us | 2,200 us |
| Dense solves as one flat loop, with AVX-512 scans | air05, per node | 2,170 us | 1,480 us |
| - of that, the ratio scan | share of time | 6.0% | 1.5% |
| Bitmap Markowitz for kernels up to 512 | air05, per node | 2,040 us | 1,630 us |
| Sifting | fast0507 root | 0.87 s | 0.38 s |
| | rail516 root | 0.38 s | 0.17 s |
| | nw04 root | 0.089 s | 0.036 s |
| Flips limited to half of the infeasibility (now 40%) | fast0507 root, pivots | 7,264 | 5,436 |
| Equilibration after geometric scaling | 16 LPs, mean pivots | 2,800 | 2,646 |
| Large perturbation at a cold start | 16 LPs, mean pivots | 2,800 | 2,637 |

The first half of a unit BTRAN now stays sparse even when the result is dense: its result has about 28 nonzeros on
air05, and the flat loop over U had been 45% of the solve. It landed together with the bitmap kernel.

## Roofline

Counted inside the search on presolved air05 (321 rows, 2,060 slots), per pivot. The core does two floating-point loads
per cycle, and a triangular entry needs three.

| Step | Work | Limit, cycles | Share of the measured time |
|---|---:|---:|---:|
| FTRAN and BTRAN | 3,300 entries of L and U, 3,700 of updates | 10,500 | 49% |
| Pricing | 12,500 unit and 1,300 other entries | 7,600 | 26% |
| Ratio test and updates | 2,060 slots, 321 rows | 2,000 | 13% |
| Factorization | one per 64 pivots | 3,000 | 12% |
| Total | | 23,000 | about 52,000 cycles (20 us at the nominal 2.6 GHz) |

In isolation the flat loop takes 0.72 ns per entry, against a limit of 0.58 ns. Level scheduling (0.71), FMA (0.70) and
row-wise dot products (0.74) gave nothing on air05, and about 25% on a rail basis, so the order stays natural. The
remaining factor of 2.3 is not explained in detail: the VM has no hardware counters, and its cores were shared. Lockstep
probing (`lockstep-probing.md`) avoids this limit instead of approaching it.

## Mid-size models

Here the nodes are both children of fractional root columns, on 64 presolved public models. Times are geometric means, with a
noise of about 2%. Counting nonzeros showed two things that a profile had not:

- After `set_basis`, the weights were 1, and each pivot rejected 1.2 to 17 rows before it took one (0.2 to 0.9 on the hypersparse
  models). Each rejection is a BTRAN.
- The steepest-edge products are 2 to 25 times denser than the entering column (bab5: 1,455 nonzeros against 60), and are needed
  only at its nonzeros. Sharing a sweep made both dense.

| Change | Time per node |
|---|---:|
| A basis carries its weights, in one byte each. A saved state, with its factors, gives 0.77 | 0.86 after `set_basis` |
| Products without the rows of the logicals, sweeps that turn dense halfway, and more updates for large bases, together | 0.93 |
| Unknown weights from 16 random projections, at half their value | 0.97; 0.90 for a crossover at 50,000 variables |
| The same at 0.8 of their value | 0.97; 0.99 |
| Lockstep pricing in blocks of four candidates, six models | 0.89 per lockstep child |
| Dense solves without lists, a vectorized skip of empty bitmap words, chunked primal pricing | Within noise on two models |
| One row-wise matrix for all copies, at 12 bytes an entry instead of 32 for each | Memory only |

The density thresholds are flat: halving or doubling any of them changed under 2%.

These lost:

| Attempt | Result |
|---|---|
| No products at all: weights from a sketch of the inverse, 16 floats a row, updated with the entering column | 15 to 17% more pivots, up to 78% |
| Keeping the weights of the previous basis in `set_basis` | 42% more pivots |
| The large perturbation after 100 pivots; perturbations 5 times larger, or spread 10 times wider | +3%, 0%, +1% pivots |
| The flat loop without bounds checks | About 4% of a sweep, so no `unsafe` |

Tall models, where 80% of the basis are logicals, still pay for every slack row in each dense pivot. Parking those rows was
designed, not built: a woken row has no weight, and the first two rows above show what that costs.

## What failed

- The first bitmap kernel had 4,500 entries of fill against 3,000. The guess was its narrow pivot search. The cause was
  that entries which cancel exactly, as they often do in 0/1 matrices, stayed in the pattern. Without them it has 3,070.
- Sifting at 17 to 30 columns per row gained nothing (air05, 10,000 duties): it adds 7 to 23% pivots. It starts at 35.
  Its refresh interval (15 to 100), the admitted violations (5 to 100% of the rows) and a primal re-solve were all within noise.
- Sifting took fit2d from 113 to 2,600 pivots, because half of its columns belong at their upper bound. Limited flips
  were blamed first. Such LPs are no longer sifted, and a step that flips many variables is taken in full.
- Larger perturbations in re-solves: 5e-5 instead of 5e-7 took rail516 from 97 to 377 pivots per node.
- Random tie-breaking of the leaving row, and equilibration without geometric scaling, changed mean pivots by under 1%
  against their alternatives.
- An explicit dense inverse was estimated, not built: at most 1.5 times faster below 350 rows, slower above 500, and
  1 MB per saved state.

## Pricing by codes

Under dense cuts, pricing was 30% of a pivot, and read 12 bytes an entry from the shared cache. Most rows have few distinct values, so an entry is now a two-byte code for a row and a value,
and a pivot multiplies each pair once. Microseconds per pivot in children of the root, single runs on a loaded machine:

| germanrr | bab6 | dc1c | blp-ar98 | nsrand-ipx | ds | bab5 | swath3 |
|---|---|---|---|---|---|---|---|
| 610 to 481 | 813 to 659 | 183 to 151 | 81 to 65 | 78 to 60 | 108 to 102 | 121 to 122 | 54 to 64 |

A dense block at the end of the factors was not built: the last 128 pivots hold a third of their entries on dc1c, and 4% on germanrr. There, most of L is 3,000 degenerate
basic columns under variable upper bounds, which each pivot passes three times. Parking those with their rows is the next step. With 32 such solves at once on another machine, germanrr had under half of its
node rate, so memory traffic is the likely limit.
