# Trains that share a track, and independent blocks

**Problem.** None of 15 runs of five textbook formulations was proven in 30 s on 4 threads: one hump, six single-track sections, transfers between yard tracks, and 16 or 200 unconnected regions.
All figures are single runs on a shared machine, whose load was 50 to 110 on 32 cores.

## Sequencing cuts

The prototype had only Queyranne's cuts, which bound a weighted sum of start times. They raise the root, but have no order binaries, so a branch gains nothing from them.
The second family bounds one start time by the durations of its predecessors, each times its order binary, as in the half cuts of Applegate and Cook. I added the part of each
predecessor that lies after a release time. One thread, 30 s, gap in % or the time of the proof:

| Model | Neither | Weighted sums | Predecessors | Both |
|---|--:|--:|--:|--:|
| `hump 18`, seeds 1, 2, 3 | 38, 41, 30 | 13 s, 4.6, 1 s | Up to 1 s each | Up to 1 s each |
| `dispatch 12`, seeds 1, 2, 3 | 5.9, 7.5, 7.1 | 1.0, 1.0, 6 s | 1.7, 16 s, 4 s | 27 s, 13 s, 4 s |
| neos-3046615-murg | 65 | 1.7 | 1 s | 1 s |

So the predecessors matter most, and both stay. They are a separator and no reformulation, because there are too many, and because the local release times of a node strengthen them.
The graph is rebuilt in each call, which lets it run on the regions of the first-order root too. Times are rounded down to a binary grid, on which their sums are exact.

## Products of choices

These rows are few, so a step appends them all. `tracks 24` with seeds 1, 2 and 3 is proven in 2, 13 and 6 s on 4 threads. In an equation, the members without a product give the shorter row.
Of the public models, only neos-4722843-widden has them. It gains nothing: the gap after 60 s on 2 threads was 52% with the step, and 49% without.

## Independent blocks

A region takes 0.11 to 0.20 s as a job, in the dense engine. As a block it took seconds, for four reasons:

| Cause | Change |
|---|---|
| The tasks of a small model started after 3 s | They start at once if its components are of comparable size |
| A sub-MIP gave the dense engine a seventh of a job's work | A block without links gets a job's work, node cuts and strong branching |
| The first task ended after 0.1 s | It gets 1 s while there are more open blocks than threads |
| The rating fell to `Weaker` while the job's tree was ahead | Tractable blocks without links keep their rating |

I measured them only together. Solving and fixing small components in the stage was the alternative. It lost without a test: it runs on one worker, its bounds would have no second evaluation, and the decomposition already has both.

My first version gave the whole search also to a single block. The dense engine then ended it in its root, and three tests of block trees found no tree to continue. A single block is the job's own problem, so it now keeps the short attempt.

## Result

New seeds 41 to 43, shuffled, 4 threads, at `ac794687`:

| Formulation | Seconds, or the gap after 30 s |
|---|---|
| `dispatch 12` | 15, 1, 0.10% |
| `hump 18` | Under 1, 6, 1 |
| `tracks 24` | 7, 5, 3 |
| `regions 16` | 4, 6, 10 |
| `regions 200` | 29, 0.67%, 1.10% |

Those are 12 of 15. With the allocation by measured gain, I repeated two of the three open runs, `dispatch 12` with seed 43 and `regions 200` with seed 42. They were proven in 28 and 29 s.

## What remains

1. `regions 200` needs about 30 core-seconds as 200 jobs, and about 4 times that as blocks. On one thread, `regions 16` is still open after 20 s. I did not find the cause of either.
2. A few small components beside a large one are still part of its tree.
3. The sequencing cuts use no deadlines, and no disjunction that needs a further binary, such as the choice of a track.
