# Ramp-up: doubling, racing, or both

## Problem

One root has to become work for 20,000 threads. Doubling (every busy worker splits for an idle one)
wastes nothing but waits for one worker's root. Racing (all workers solve the root with different
settings) can shorten the root, but every second of it is repeated on each racer.

## Options

64 emulated one-thread workers of speeds 0.5 to 1.5, a tree of 5 s for all of them, paused time with a
3 ms sync. Settings variants take 0.3 to 1.7 times the default's root time; that spread is an
assumption of the emulator. Seconds for seeds 1, 2, 3:

| Ramp-up | Root of 0 s | Root of 20 s: end | Root of 20 s: first node |
|---|---|---|---|
| Doubling | 5.2, 5.2, 5.2 | 22.4, 24.2, 30.9 | 13.4, 16.7, 25.0 |
| Racing for at least 1 s | 6.1, 6.2, 6.2 | 20.9, 22.5, 21.7 | 6.1, 8.8, 6.2 |
| **Automatic** | 5.2, 5.2, 5.2 | 21.0, 22.7, 21.8 | 6.3, 9.0, 6.4 |

Automatic gives the root to one worker. If it has not branched after 200 ms, up to 31 idle workers race
it. The race ends 10% after the first branching, and the best bound wins. It matches the better
option in both columns, so the other two remain only as `RampUp` values for comparisons.

A racer commits only its bound, so the global bound rises during a long root. Losers contribute their
solutions as usual, and their pseudocosts on request.

## What limits the gain

Every worker solves the root relaxation itself before it can take a leaf. The race more than halves
the time to the first node, but the end moves much less, because the other workers are still in their
roots. Shipping the winner's basis and cuts would fix that; the relay for such hints exists, and the
search exports only pseudocosts.

Two mistakes came from the same fact:

- Leaves went to workers that were still in their root, which then sat on them. A worker now reports
  when its root is solved, and until then can receive only the root.
- Switching to the winner's settings repeats the root. A loser therefore switches only when it runs
  out of work, and no earlier than 10 race durations later.

Self-split (all workers build the same top of the tree) was not built: doubling fills 64 workers in
0.04 s, which leaves it nothing to gain.
