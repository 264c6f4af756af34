# Periodic timetables: cycles with their own offsets, and flip inequalities at the nodes

**Problem.** timtab2 kept a gap of 6% on 512 cores, and ic97_potential was open after 60 s. A Python prototype, which added an offset for each cycle with a tight flip inequality,
proved timtab2 once in 2,000 core-seconds, and left 1% after 3,600 in a second run.

## Results

Shuffled models, parsing included, on 4 threads of a shared machine with a load of 60 to 160.

| Model | Result |
|---|---|
| timtab2 | Optimal, 1,096,557, in 117, 146 and 208 s (three shuffles), with 430 to 580 CPU seconds and under 10,000 nodes |
| ic97_potential | Optimal in 1.0, 1.1 and 1.2 s (three shuffles) |
| nh97_tension | Optimal in 0.6 and 0.8 s; 0.6 s without the steps |
| icir97_tension | No gain after 40 s on one thread: bounds of 6,362 and 6,364 against 6,363, and objectives of 6,439 and 6,382 against 6,385 |

## What each part gains

The bound of timtab2 on one thread under the optimum as a cutoff, in single runs. The runs of one group were simultaneous, and those of different groups are not comparable, because the load changed.

| Group | Variant | Bound |
|---|---|---:|
| 40 s | Tree of least span and 225 tight cycles, general separators only | 1,017,368 |
| | With the flip separator | 1,041,743 |
| | And without descent, row paths and Gomory cuts | 1,039,979 |
| 30 s | With the flip separator | 1,030,229 |
| | Without the tight cycles | 1,007,053 |
| | A quarter of the cuts in a round | 1,017,697 |
| | 32 instead of 8 sums for each cycle of a basis | 1,034,267 |
| 30 s | 3 trees in a round instead of 1 | 1,024,720 |
| | A pool of 2, or of 30, times the basis instead of 8 | 1,028,404; 1,021,949 |
| | Sums from cycles up to the ratio 2.5 instead of 1.5 | 1,036,050 |
| 40 s | Offsets for the cycles of the last round | 1,043,828 |
| | For the best 1, 2 and 4 times the basis, by their duals in all rounds | 1,045,762; **1,052,230**; 1,044,107 |

So both parts are needed. The separator finds the cuts, and the offsets give the tree something to branch on. The general separators had found the same kind of cut by rounding sums of rows, at about the same
cost for each round but with a far lower yield. All these constants were chosen on timtab2 alone, and the differences between neighbouring values are within the noise of a seed.

## Decisions

- **No graph.** The cycle form has none, and presolve changes the rows. Congruences modulo the period survive it: a removed tension becomes the activity of a range, and several offsets in a row all drop out.
- **Only cycles leave the stage's loop**, no cuts. So its floating-point LP cannot make the step inexact, and the checker needs only an integer elimination.
- **Each thread keeps its own pool and tableau**, so the separator takes a lock only to fetch them.
- **Tensions stay continuous.** Times in `[0, period - 1]` cannot represent every fractional tension, so the restoration rounds them. Integer tensions would be exact too, but the tree would branch on them.

A first elimination gave up at an entry of 2, and the separator never ran: the added cycles are not fundamental, so their matrix is not totally unimodular although its row space is that of a graph.

## What remains

- Sides that are only nearly integral, as in timtab1, get an allowance, and neither step takes their rows. The separator reads them as ranges that are rounded outward.
- Event times with other rows, and activities without an offset, stop `tensions`. It could keep the times and only add the cycles.
- The tableau is dense, and the loop solves the whole LP with the simplex method. Timetables with thousands of events were not tried.
- A node of timtab2 takes 50 ms, of which the separators have a third.
