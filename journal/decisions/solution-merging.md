# Merging the improvements of many workers

## Problem

A worker offered its whole solution, and the leader committed the best offer. Each incumbent therefore
took in the work of one process, and the others had to replay theirs and offer again. With a thousand
workers that is a vector of 400,000 values for each improvement, and a few workers served a second.

The figures are single runs of `generate rail --variables 400000 --seed 1001` on three 8-core virtual
machines: three replicas and an 8-thread worker on the first, and 16 one-thread workers on the others.
Runs of one build differ by about 0.2 points of gap.

## First design, in the leader

| Question | Chosen | Rejected, and why |
|---|---|---|
| Columns of a move | Presolved. The leader keeps the same working point as a worker, and postsolves and verifies once for each merge | Original columns: a postsolve for each move on the worker, and an eliminated slack is not additive |
| Columns of the incumbent that workers receive | Original, as differences | Presolved: a user's start may not exist there, and small models need the vector too |
| Who knows what a worker holds | The worker asks, and names its vector by the objective | Pushing with a version for each connection: more state, and a slow worker builds a queue |
| A worker that is far behind | The complete vector from the leader, within 60 MB/s | The ledger's base blob from peers: early on it is replaced faster than it spreads |
| Lost and refused moves | No acknowledgement. A move that still applies to a later incumbent is sent again | Verdicts for each move: they do not survive a failover, and a refusal needs the same replay |
| Who merges | The leader | A worker: one more hop, and one more role to fail over |

A move is checked alone against the merged point, so a refusal affects later moves only where they
depend on it. If no incumbent follows a move for 3 s, the worker submits its whole point as before.

**Slack columns.** Nearly every move changes a depot's overtime or a fleet's lease. Added up, those
changes are wrong at the kink where the slack reaches zero. A row's only single-entry column is
therefore left out of the move, and set to its cheapest value afterwards.

**Parts.** A move is split wherever no row could be violated by a subset of its changes, and each part
applies by itself. A part that is refused is split again without the rows of over 300 entries.

## Measurements

With sub-MIP neighbourhoods only, the leader merged 9,460 of 13,271 parts in 120 s. It sent each worker
1.2 MB of vectors in all, 3 kB/s after the first minute, and each replica's directory held 9 MB beyond
the two models. A leader kill at 45 s left no visible step in the objective.

| Change | Effect |
|---|---|
| Merging | Objective at 40 s: 11,360,000 against 11,761,000 |
| A refused move replaces the recent moves that it conflicts with, if it gains more | 5.7% of the merged gain in the first 25 s, and 3% later. No visible effect on the gap at 24 cores |
| Absorbing the incumbent just before a long search is fused, together with the previous row | The merged share of the offered gain from the 10th to the 45th second of merging rose from 61% to about 100% |
| Pooling the strategy statistics of all workers | Gap at 90 s: 7.9% against 8.1% |
| None of the last three | 8.0% |
| Two 8-thread workers instead of the 16 | 8.2% |

So at 24 cores one-thread workers lose nothing against threads that share memory, and the last three
changes are within the noise of the gap. They are kept because conflicts grow with the number of workers.

## Merging made the result worse

After 120 s the first version had a gap of 9.8%, against 7.3% without merging. The careful dive ran only
while the incumbent was 15% above the bound, and merged moves now passed that mark first. Running it
always did not help: it arrived at 11,379,000 when the incumbent had been polished to 11,044,000, and
was discarded. More cores make that more certain, although the dive ends far lower once it is polished.

A dive's point now gets a trial. Its process improves it instead of the incumbent, for as long as six
more intervals like the last would close the deficit. With three 8-thread workers:

| Model | With a trial | Without |
|---|---|---|
| Seed 1001, dives by rising penalties | 4.5% at 150 s | 5.0% |
| Seed 1003, with dives as neighbourhoods too | 4.5% at 120 s | 4.8% |

The point passes the incumbent by a hair, and the incumbent moves on while the solution travels. So the
process goes on submitting whole solutions for 1.5 s before it follows the incumbent again.
In a large cluster the incumbent is further ahead and the diver is missed less, so the intervals are up
to five times as long there. That rule is reasoned, not measured.

**What did not help.** Late neighbourhoods gain little for each core, so diving again from every
snapshot looked like the better use of spare workers. It gave 4.35% at 175 s against 4.24%: every dive
after the sixth round of cuts starts near 10,640,000, and none of eight passed the first. Fusing the
loser of a trial into the winner gained at most 5,000, and usually nothing. Both are removed.

## At 64 machines

Seed 2001 on 62 one-core and two 8-core machines, with a leader kill: the gap was 5.3% at 60 s and 4.1%
at 157 s. The leader used 0.27 cores and sent 86 MB of vectors in 108 s. In the first 5 s with a schedule,
37,400 parts arrived and 2,600 were merged, because every worker finds the same easy gains. Later about
two in three were merged. A merge therefore takes the batches with the highest gain first, and stops after
50,000 entries.

## On a worker

The leader needed solver code and a copy of the presolved model, and each process kept a second merger behind a lock that
all its threads shared. Now one type merges for the threads of a process, and the combiner runs it for all processes. The
extra hop is hidden, because a process applies its own moves at once and replays them on each incumbent.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Threads | Snapshots, a queue, and whichever thread finds the merger free | A thread that only merges: a one-thread process has none to spare |
| Own gains under a new incumbent | Replay the moves; fusion only if one has 100 entries or more | Fusion alone: it ties together two moves that share a parking arc |
| No answer from the combiner | Send again after 1.5 s, and submit the whole point after 3 s | Sending again only when an incumbent arrives: none does if the last move was lost |

- The test with several processes in memory found that moves must stay pending after a submission: if another process commits
  the same objective first, the submitter never sees that incumbent.
- On `hiring` the incumbent stood still for 100 s while the lineage improved. A dive had left single-precision noise of 1e-8,
  so the verifier solved an LP of the whole model for each submission. The lineage now continues from the refined point.

The trial above has become the challenger of [population.md](population.md).
