# A local search for partitionings with a weak relaxation

## Problem

MIPLIB's ds partitions 656 rows by 67,000 duties of nearly equal cost, and an uncovered row costs five duties. Its relaxation has 57, its optimum 93.5, and whole jobs ended at 250 to 470.
`elastic-dives.md` lists three methods that failed.

The ratio of those values explains it. The relaxation uses about 34 long duties, and a partition needs over 50 shorter ones, so every method that follows the relaxation takes the wrong columns.
The penalty dive also spreads its point over values below its tolerance, and sees only 40 to 90 fractional columns.

## Decision

The columns stay disjoint. A step inserts one, removes those that it overlaps and up to three neighbours, and packs the free rows by a depth-first search on 128-bit masks.
A trie of the columns lists those within the free rows, of which there are 30 to 70. Uncovered rows gain weight slowly. A thread makes 30,000 to 50,000 steps a second.

Single runs of a prototype, 5 s on one loaded thread:

| Variant | Objective |
|---|---:|
| Annealing without weights, at a temperature of 0.35 and 0.7 duties | 175, 229 |
| Weights that rise by 0.0003, 0.002 and 0.01 a step | 192, 227, 215 |
| Without neighbours | 235 |
| Slow weights with a tenth of that decay, and up to 7 overlaps | 147 |

212 random settings then varied the distance from 90 by under a third, mostly through the sample from which the column with the fewest overlaps is taken: 10 to 30 is best.
All tuning was on ds. The earlier local search allowed rows to be covered twice, and made single flips; the compound move is the likely difference.

| Whole job, default options, one run each | Objective |
|---|---:|
| Before: 8 threads for 60 s; 4 threads for 120 s | 447; 247 |
| 2 threads, 40 s | 153 |
| 8 threads, 60 s; 100 s | 115; 123 |

That is 23 and 31% above the optimum, against a target of 10%.

## Limits

- It runs only above a gap of 25%, so of the public models it was measured on ds alone.
- The searches of different threads share nothing, and never restart.
- It misses a single planted partition of 40 rows among 400 random columns in 100,000 steps, and finds it among 100. It needs a structure in which partitions have neighbours.
