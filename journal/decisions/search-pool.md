# The thread pool, the root and the frontier

Unless stated otherwise, figures are from the `solve` example on a shared 32-core machine with other work
running. Identical one-thread runs differed by up to 25% in wall time, so those comparisons use the work
counter, which is deterministic. Eight-thread runs had cores of their own, but vary by 10% from the search.

## Problem

Knapsack solves take 30 ms, so an idle thread cannot wait for a timer. Crew and rail trees have 20 to 1,000
nodes of 10 to 50 ms each, so the root and the first levels decide how many threads are busy. And the ledger
never takes a branch back, which rules out the usual restart.

## Stealing

One lock guards the frontier. A busy thread reads one byte per node, and gives away its shallowest open node
when the byte says that a thread is idle. An idle thread spins for 100 us before it sleeps. I expected to
need a deque per thread. In a profile of noswot on 8 threads (100,000 nodes/s, short tasks) the lock is not
among the top entries, and waiting is at most 3% of thread time on runs over 3 s, so I did not build one.

## Idle threads in strong branching

| 8 threads, no cuts, one run | Alone | Shared |
|---|---:|---:|
| air05 | 1.09 s | 1.28 s |
| nw04 | 1.08 s | 0.80 s |
| sppaa04 | 0.80 s | 0.93 s |
| crew, 5,000 duties, two seeds | 0.14, 0.13 s | 0.11, 0.09 s |
| crew, 10,000 duties | 9.9 s | 7.2 s |
| Shifted geometric mean of 8 | 1.36 s | 1.19 s |

Less than I expected: those threads had been running heuristics, which was not wasted time either. A helping
thread still counts as idle. Otherwise the owner would see no demand and never share a node.

## Cuts against the tree

With the first cut loop, 7 of 8 threads had no node for the whole run on air05: over 8 s with cuts, 1.1 s
without. On rail models the cuts close most of the gap. No setting suits both.

1. **A rule on the gap closed.** It dropped the cuts of a rail model, which then took 11,566 nodes instead of 56
   and did not finish. The incumbent at that time was 35% too high, so a gain of 1,000 looked like 4% of the gap
   instead of 86%. The rule remains for pools of one or two threads, with the gap capped at 2% of the objective.
2. **A provisional tree without cuts during the loop.** The frontier commits only its bound, so it can be
   discarded. Whichever raised the bound more is kept.
3. **Restarting that tree after 3, 6, 12 rounds** (chosen). Heuristics then also see the current LP. On 31 small
   instances 0.40 s, against 0.47 s with the stages off; option 2 with its earlier stop rule also had 0.40 s.

A racing variant without cuts was a mistake. It ended its root first, won the race between workers, and kept
its weak LP: on a 5,000-variable rail model the bound was 119,451 after 27 s instead of 120,008 after 3 s.

## Restarts

A restart replaces the formulation and keeps the tree. Only fixed columns disappear, so each path translates.

With the optimum given as the cutoff, four hard models were 1.1, 2.2, 2.9 and 3.3 times faster. I guessed that
the top of the tree, built under a bad incumbent, was to blame, and tried discarding a provisional tree at each
restart: 2.89 s against 2.78 s on 8 models. Discounting the pseudocosts at each stage gave 3.06 s against 2.75 s.
Neither is in the code. The loss is the late incumbent itself.

## The bound in bounded memory

Depth-first search in a full frontier stays below one node, and the bound stops. Passes under a rising
artificial cutoff add no nodes. One thread, 8 s, room for 300 nodes:

| Bound | Without passes | With passes | Incumbent |
|---|---:|---:|---:|
| mas74 | 10,805 | 11,493 | 11,801 |
| mknapcb_30x250_00 (maximization) | 57,377 | 57,127 | 56,676 |
| neos17 | 0.0946 | 0.0999 | 0.150 |
| scpnrg1 | 162 | 161 | 176 |

Passes never shorten a proof, and on scpnrg1 they had not paid yet. The surprise was mas74 with room for a
million nodes: 10,711 after 3 s. Slices of 20 ms depth-first hardly move the best bound either. So engines that
search that way get a 10% share of passes after 5 s.

A pass returns its node to the old position in the queue. As the newest node it would start another
depth-first descent each time, and the frontier would grow without limit.

## The wrong engine

Eight random big-M and free-integer models with under 100 columns went to the dense engine, and seven were
unfinished after 3 s and up to 2 million nodes. The general engine solves seven in 7 to 865 nodes. The first
diagnosis, inflated pseudocosts, was wrong. A structural test for big-M rows caught one model of the eight, and
I removed it. Doubling attempts with the general engine beside the dense one solve seven in 0.1 to 0.6 s. The
eighth has a constant LP bound over an unbounded lattice, and neither engine finishes it.
