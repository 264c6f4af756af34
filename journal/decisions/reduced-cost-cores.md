# Cores on the reduced costs

**Problem.** Core-guided search starts from the lowest value of each cost term. On most MIPLIB models that is far below the LP bound, and resolution
cannot count its way up: radiationm18-12-05 reached 9,102 against an LP bound of 17,561. The tree has the LP, but learns little: it had 6 nodes after 25 s on neos-3216931-puriri.

**Design.** Any duals `y` give `c x = y b + (c - y A) x + y s`, with an integer variable `s` for the slack of each row. With the objective scaled by a power
of 2 and the duals rounded to integers, that identity is exact, so wrong duals cost only time. It is compiled as a second formula, and the solver is unchanged.
The certificate carries the duals, and the cuts as assumptions, like that of the root bound.

Figures are single runs of the core-guided strategy alone, for 5 to 10 s on one thread of a loaded machine. They give the bound, without the time of the LP.

| Model | Optimum | Plain | Priced by the LP | By the LP with cuts | The same LP, first-order duals |
|---|--:|--:|--:|--:|--:|
| neos-3216931-puriri | 71,320 | 57,150 | **solved in 0.6 s** | **0.8 s** | **4.6 s** |
| neos-933966 | 318 | -151 | **0.1 s** | | |
| neos-1456979 | 176 | 115 | 154 | 173 | 172 |
| radiationm18-12-05 | 17,566 | 9,102 | 17,563 | 17,565 | 17,565 |
| csched007 | 351 | 3 | | 300 | 299 |
| neos-3024952-loue | 26,756 | -1,636,750 | | 25,106 | 25,098 |
| neos-3656078-kumeu | -13,172 | -14,809 | | -15,794 | -17,378 |
| 30n20b8 | 302 | **1.2 s** | 119 | | |
| net12 | 214 | **0.3 s** | 109 | | |

Neither form dominates, so both run, and each gets its share by its own bound. On 13 further models the priced bound stayed at that of the LP:
the first core would have to refute the optimal face, which needs counting again. Such a formula gets 10% of the threads.

| Choice | Reason |
|---|---|
| Its own simplex and cut loop, in stages that alternate with the search | The root of the tree has restricted columns, and its cuts assume a cutoff. The duals of the first-order root are free, but had twice the support and lost above |
| A second formula, not new rows in a running solver | No cost in the propagation loop, and no new proof rule. The two formulas share solutions, but no clauses |
| No LP at the nodes | Not built. Where the LP is fast the tree does that already, and where it is slow, as on puriri, the duals of the root sufficed |

## What failed

- **Descent and ejection on the priced objective.** Descent found no solution on five of eight models. Ejection found none on four of six, and worse ones than the core-guided search on the others.
- **One account for the LP and its search.** On 2 threads puriri stayed open for 25 s, although the search alone needs 1 s. The LP had used up the trial, three searchers shared a fraction
  of a thread, a gain of 1% of the gap by cuts discarded their lemmas, and one stage of cuts held the thread for 7 s. With all four changed it took 9 and 16 s. On 8 threads two of three seeds
  are still open at 15 s, with the optimal solution. A guess: the tree's bound overtakes that of the LP, and the share falls before the first core.
- **Phases from the LP solution** are in use, but showed no effect on puriri: 15,600 to 19,500 conflicts against 9,300 to 23,700 without, on three seeds.
- **Wrong guess: that short-staffed weeks need LP or matching bounds.** The LP spreads each shift over its possible first trains, and sees no shortage:

| Week without | Best schedule | Cores | LP of the cliques | With conflicts that need a case split | Whole LP |
|---|--:|--:|--:|--:|--:|
| 47 drivers of a few trains | 600 | 600 | 609 | | |
| 64 such drivers | 605 | 608 | 610 | 609 | 610 |
| 73% of the drivers | 598 | 605 | 606 | 604 | |

  The hard core of the second has 57 trains. A bound from the hull of each driver's rosters might close it, and was not tried. These weeks are not priced.
