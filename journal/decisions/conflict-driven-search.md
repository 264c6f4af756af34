# A conflict-driven search for rosters

**Problem.** On a real week of 1.85 million rows, dives covered 437 of 610 trains in 300 s, because the relaxation spreads each train
over about 36 drivers. CP-SAT 9.15 proves 610 on 4 threads: in 165 s on a loaded machine, and in 100 s without parsing in a second run. Of those 100 s,
84 were presolve, and its core-guided thread needed 20,280 conflicts. Over 99% of the rows are clauses or at-most-one rows.

Unless stated, figures are single runs of the crate alone on the presolved model, on one thread of a loaded machine. Only factors above 2 mean anything.

## Design

| Choice | Reason | Alternative, not built |
|---|---|---|
| Each literal is a bound | No encoding of integers, and a clause means the same in every thread | Boolean variables created on demand |
| Immutable literals, with the watches in a header | The 8 million clause literals of a week exist once | A copy for each thread |
| Reference-counted proof steps, checked by propagation | A bound on the whole problem needs a second evaluation | Applying the bound to held leaves, on one worker's word; full hints, which would be far larger |
| Clauses of other workers are hints | They come without their proofs | Trusting them like cuts. The gain of the gossip is not measured |

Checking took 0.2 s of vpphard's 15 s, 1.5 s after bnatt500's 2 s, and 4 to 7.5 s after traininstance6's 4.5 to 14 s (4 threads, 5 to 12 MB).

## What each change gave

| Change | Without | With |
|---|---|---|
| Core-guided search, with one cost term for each clique | | Weeks 2 and 4: 3.5 and 4.5 s. Week 2 shuffled: 4.1 s |
| Only stable mode, against only focused mode | Weeks: 15.6 and 18.6 s | 4.8 and 6.0 s. bnatt500 loses: 4.3 against 2.9 s |
| One variable for a clique's members in a row | 30n20b8: 31,640 conflicts | 6 conflicts. csched007 gains nothing |
| No activity for very wide variables | traininstance6 below its optimum: open at 40 s | 15 s. Bisection by itself: 33 s |
| Watches in buckets by threshold | traininstance6: 370,000 work units per conflict | 170,000 |
| A second greedy cover that prefers disjoint cliques | After presolve merged pair rows, the first bound of a variant was above the train count | Not measured by itself |
| Ejection against descent, objective at 10 s | comp21-2idx 239, neos-1456979 296 | 112 and 208. It loses on neos-3656078-kumeu, and finds nothing on triptim3 |

## What failed

- **Backtracking one level instead of more than 100.** It gave about five times the conflict rate, and solved none of three weeks in 8 s.
- **Assuming new sums early**, once a search is long: no clear difference on four models.
- **No activity above a width of 20**: no gain on seven models. Vivification and target phases show no effect beyond the noise.
- **Continuous columns as integers.** icir97_tension still had a gap of 0.6% at 20 s. Such models now get no search unless they are logical.
- **Wrong guess:** that removing half of the drivers leaves trains uncovered. With 70% removed, all 610 are still covered (29 s, 2 threads).
  With 73%, it ended at 598 against a bound of 606 after 30 s. Removing 47 drivers of three trains gives an optimum of 600, proven in 10 s
  (CP-SAT: 94 s on 4 threads). With 64 such drivers removed, it stayed open at 605 against 609 after 45 s on 3 threads.

## The share

In 3 s on each of 76 tuning models, every search that finished had a mean literal block distance below 50. Covering and partitioning models mostly had 100 to 5,700,
and bounds far below that of the LP. The share follows these two signals; its constants are not tuned.

The trial share is claimed only once the source exists, and creating it competes at the base weight. 30n20b8 takes 1.9 s on 8 threads. On 2 threads the
search had not started after 6 s, and one job took 103 s.

## Cycles of difference rows

CMS750_4 has times up to 1e6. A positive cycle raised them in steps of a few minutes until the trail was full, and the search stalled after 22 decisions.
Now a bound that moves twice in one level follows its reasons back, and a repeated view gives a conflict over the binaries of those rows. The checker needs no new rule,
because a positive cycle has no fixpoint. CMS750_4 takes 0.8 s and 802 conflicts; the whole job on 4 threads went from open at 25 s to 2.7 s.

neos-5107597-kakapo has unbounded times without a cost, so it had no bound. Propagating a limit on the objective bounds them. It is still open after 8 s, at 3,000 conflicts a second.
Excluding variables wider than 20 from the activities found the optimum of neos-3046615-murg in 1.8 s instead of 1,811 after 5 s, and lost on traininstance6 and kakapo. One variant in six does it.

## Short-staffed weeks

The week without 64 drivers reached 605 trains in the crate alone, and **235 in a whole job** (60 s, 4 threads). The job has a trivial first schedule, which
guided the first ejection move and so replaced phase saving. CP-SAT 9.15 had 500 against a bound of 610 after 180 s on 4 threads. Trains covered by ejection alone:

| Change, each with those above | 12 s | 20 to 25 s |
|---|--:|--:|
| No guide in the first move, which drops a growing number of goals | 588 | |
| 30 conflicts for each goal instead of 100 | 594 | |
| Relaxing the cores that it meets | 590 | 602, 603 |
| Not kept: phases instead of the guide; new activities for each move | 581; 566 | |

A whole job on the week without 73% of the drivers still reached only 459 trains in 60 s. The first move dropped goals after 20 conflicts each, fewer than any complete assignment
needs, and later moves took their limits from a Luby sequence that never restarted. With 200 conflicts in the first move, a sequence that restarts at each improvement, several goals dropped
at once in every move, and only rare restarts, the job reached 596. Those four were not measured apart, and the first run had about twice the machine load.

Relaxing every core delayed the solutions of weighted models (neos-1456979: 274 against 195; rococoB10-011000: 29,105 against 22,364), so only cores of equal weights are relaxed.

The greedy cover of the cost terms by cliques took large cliques of one driver before the small cliques of trains. With 70% of the drivers removed, its bound was 16 trains above
their count, which cores had to recover. Repeating the greedy pass in reverse order removes those cliques.

Symmetry is no way out: only 21 of the 215 drivers share their set of several trains with another, so presolve still skips it from a million nonzeros on.

## Neighbourhoods

Objective after 8 s on one thread, from no solution:

| Model | Ejection | Neighbourhoods | Whole job before, 8 threads, 60 s |
|---|--:|--:|--:|
| rococoB10-011000 | 22,398 | 20,218 | 19,787 |
| radiationm18-12-05 | 20,822 | 17,569 | 17,569 |
| neos-3656078-kumeu | -12,462 | -12,898 | -13,054 |
| comp21-2idx | 241 | 160 | 80 |
| timtab2 | 1,610,155 | 1,781,980 | 1,213,626 |

Growing the set through short rows beat random rows on all three models tried (radiationm18-12-05: 17,569 against 18,218). Limits of 50 and 1,000 conflicts each won once.
It adds nothing to ejection on a short-staffed week (603 trains after 25 s either way), so a preferred search has none. With continuous columns taken as integers, it was far
behind the job on five of five mixed models. On the priced objective it fails too (27,648 on radiationm18-12-05).

Local searches have an account of their own, because the share by bounds gave them nothing wherever the LP leads.

## Stagnation

On neos-3656078-kumeu the cores lead with a bound that hardly moves, and the job's gap rose from 2.8% to 11.6% when the search was added. A leading share now falls to a quarter while the gap
stays within 20%, unless the rows are logical. Its effect on that model is not measured. csched008, neos-662469 and peg-solitaire-a3, which the version without this search had solved
in 29 to 43 s, were still open after 60 s on a loaded machine.

The conflict search of the tree ends once this source covers the same problem. It stays for continuous and unbounded columns, for one thread, and for the first second of a small model.

## Cores beside a good incumbent

CP-SAT's core-guided thread raised the bound of icir97_tension to 6374 of 6375 in 25 s, while this one stayed at its first bound. The earlier tests of the crate had no incumbent, and hid the cause.
The search assumes heavy terms first, and new sums only once the other terms are *satisfiable*. Under the cost limit of a near-optimal incumbent nothing is satisfiable, so it became a descent.

Bound after 10 s on half a core, with a cutoff near the optimum:

| Model | Optimum | Before | More assumptions after 50M work | After 500M | No cost limit | Both, on a whole core |
|---|--:|--:|--:|--:|--:|--:|
| icir97_tension with common sums, without its offset | 5515 | 5420 | 5497 | 5469 | 5510 | 5510 |
| comp21-2idx | 74 | 0 | 29 | 22 | 44 | 48 |
| neos-3656078-kumeu | -13,172 | -17,102 | -14,805 | -14,844 | -14,814 | -14,789 |
| vpphard | 5 | 2 | 3 | solved | 2 | solved, as it was before on a whole core |
| neos-3216931-puriri, priced | 71,320 | solved | solved | solved | 70,390 | 70,310 |

So a plain search has no cost limit until a search with all assumptions is long, and a priced one has it from the start. The earlier finding that assuming sums early makes no difference was also made without an incumbent.
Such a bound trails the tree for its first seconds, so a trial now decays with the work since its last progress, and not with all its work.

## Heavy tail of a refutation

A descent refuted chromaticindex1024-7 in 0.3 to 2.6 s on 11 of 16 seeds, and was open after 5 or 6 s on the others. Forgetting the activities at Luby intervals made that 14 of 16.
bnatt500, traininstance6, radiationm18-12-05 and peg-solitaire-a3 showed no difference. The trial of a logical problem is also four times as long, since two of three whole jobs had been open after 20 s.

## A replaced search that kept asking for a thread

wachplan on 8 threads once spent 360 of 480 thread-seconds in the heuristics of the tree, and otherwise a tenth. The tree's conflict search is replaced by this source after a second, but an attempt
that was still running stored its suitability afterwards. The schedule then saw a heuristic that needs a thread and never runs, and gave each free thread another heuristic instead of a node.
It could affect any model with only integer columns on 4 or more threads. **Wrong guess:** that the shares of the task kinds explained those regressions. They cost at most 46% (csched008).

## What was not the cause

supportcase26 is solved by `d1d5aa71` in 12 to 22 s with seed 1. Its bound after 7 s is 1705, 1565, 1520 and 1640 with seeds 1 to 4, against 1489 to 1570 for three seeds of `a679cd47`. Switching off sums, cuts at nodes or mobilities,
propagating the implications between orders, and giving local roots the propagated bounds of continuous columns each left it at 1516 to 1598 after 12 s. The time seems to depend on the top of the tree: `a07b89ef` took 7 s with seed 2.
neos-1171737 varies as much, between 5 and 38 s.

wachplan is still open after 60 s (two seeds). One descent refutes it in 38 to 49 s, and CP-SAT needs 18 s on 8 threads. The source gets 5 to 9% of the threads, probably for its high mean literal block distance.
A fixed share of 25% while only one objective value is left did not lift that limit, and was dropped.
