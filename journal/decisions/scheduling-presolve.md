# Presolve for schedules

**Problem.** Five scheduling models of MIPLIB stayed open for 60 s on 8 threads, or had become slower. The thread allocation explained at most
a factor of 1.4. Their presolved rows showed three forms that hide structure from cuts and propagation. Each rewrite was first tried on the model file.

`a/b` is the objective and the bound at the time limit. Runs with three values have three seeds, on quiet cores.

| Form | Rewrite | Model | Before | After |
|---|---|---|---|---|
| `level[t] = level[t-1] + starts - ends` | One knapsack row for each period: 6,379 nonzeros become 31,219 | csched007, 8 threads | 374/328 at 60 s | Optimal in 43, 57 and 39 s |
| | | csched008, 8 threads | 175/171 at 60 s | 173/172, 53 s, 173/172 |
| `t >= a[j] x[j]` for exclusive `x[j]` | One row for each set packing row: 18,783 rows become 11,130 | neos-2746589-doon, 4 threads, 30 s, loaded | 2013.5/2001.7, 4 nodes | 2009.1/2006.1, 944 nodes |
| | 2,360 rows become 1,494 | supportcase33, 8 threads | 14 s, and 2.9% at 60 s | 26, 30 and 32 s |
| Orders of two jobs on successive machines | Equal binaries are substituted: 2,976 become about 1,400 | neos-5107597-kakapo, bound on 4 threads at 24 s | 1026, 1026, 1026 | 2547, 1305, 2556 |

With the later changes up to `a07b89ef`, seed 2 on 8 loaded cores solved all five: csched007 in 24 s, csched008 in 17 s, doon in 45 s, supportcase33 in 19 s and kakapo in 19 s.

The eliminated resource levels leave the LP bound as it is. They are restricted to chains whose sums are all knapsacks and in which most
terms cancel, so vehicle stocks keep the balance rows that the constructions look for.

## What failed

A cycle of positive length through two switched rows also gives implications that are no equivalences. Bounds on 4 threads at 24 s, mean of three seeds:

| Beside the equations | supportcase26 (optimum 1745) | Its nodes | kakapo (optimum 3645) |
|---|--:|--:|--:|
| Nothing | 1545 | 110,000 | 2136 |
| The implications as cliques for the separator | 1544 | 120,000 | 2025 |
| Their transitive reduction as rows | 1550 | 38,000 | 1284 |
| Mixing cuts | 1543 | 110,000 | 1512 |
| Cliques and mixing cuts | 1548 | 120,000 | 2271 |
| Rows and mixing cuts | 1568 | 32,000 | 1398 |

- The rows save two thirds of the nodes and triple the LP, which leaves nothing. A first single run had promised 1596 against 1547.
- Mixing (star) inequalities over the bounds that binaries imply raised the root of supportcase26 from 1441 to 1449, and did nothing for neos-3046615-murg, lotsize, uccase8, tavua or icir97_tension.
- Removing the binaries that make `n = max(0, d)` exact, where only `n >= d` matters, left radiationm18-12-05 at 17570/17566.

## Common sums

The rows of icir97_tension are cycles of 25 durations on average, which share paths. CP-SAT's log showed that its presolve replaces such "common rectangles" by variables.
Taking the most frequent pair of columns first, with all terms that its rows share, turns 14,416 nonzeros into 3,793. The new columns are integer.

| Variant | Result |
|---|---|
| Cores alone, 15 s, no incumbent: bound without and with the sums | 6368 and 6373, of 6375 |
| Whole job, 8 threads, loaded: before | 6375/6371 at 60 s |
| With the sums | 6375/6371 at 60 s |
| Also with the durations declared integer, two seeds | 6371 and 6369 at 50 s. A first run on a rewritten file had ended in 32 s |
| With the sums, and [cores that ignore the incumbent](conflict-driven-search.md#cores-beside-a-good-incumbent) | Optimal in 52 and 33 s |

The sums are appended after presolve, which would substitute them again. They apply only if they save a third of the nonzeros, so that other models keep the rows in which their structure is detected.
