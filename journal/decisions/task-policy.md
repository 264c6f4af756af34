# One policy for the work outside the tree

## Problem

One thread directed the search of a large model by the clock, with four mechanisms that allocated threads: a loan of
parked threads, a balance between bound and point, a throttle on the simplex root, and the heuristics' credit. The
bound waited for dives on that thread, the root's state lived in the leader's memory, roles followed thread counts, and
the simulator covered none of it.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| What the leader hands out | Weights and roles, twice a second | Single tasks: a neighbourhood takes 5 ms, so the leader's load would follow the threads |
| Threads of one process | Weighted fair queueing with a credit for missed time | Whole-thread quotas: a one-thread worker needs fractions, and tasks differ 10,000 times in length |
| Preemption | The youngest task, after the shortage has lasted as long as that task had run | Pausing a task: it needs spare threads, and the paused one may be the merger. No preemption: one dive on each thread starves the relaxation |
| A multithreaded task | Pool threads sleep as its reservation, and stay for 50 ms between two of its tasks | Releasing them with the task: each round would start on one thread |
| A long simplex root on few threads | It runs other tasks from inside its stop poll | The earlier 2 s trial, which discarded its basis |
| The measure of gain | Fraction of the gap, decaying with 12% of the job's age | Objective units: the first improvements of a trivial schedule would outweigh all later ones |
| The tree's weight | Also by its node rate | By gain alone: a tree on a plateau of the bound would lose its threads shortly before its end |
| Roles | Processor time that a process gets, and a probation after a loss | Thread counts, see above. Progress of the role itself: only the holder has any, so nothing compares |
| Messages | Relayed by the leader, 20 MB/s for each kind | Direct connections: workers without `--listen` could not be combiners. This caps the cut traffic of a large cluster |
| Root state | One part for each kind, each with its own version | One value: the combiners of different kinds would refuse each other's commits |
| Its bound | A separate action that raises the open leaves | Inside the root commit: a state's own bound is a bare number, and the audit export would need a new format |

The snapshot of the ledger gained the root states as a trailer, so a snapshot of format 2 is a prefix of one of format 3,
and needs no second copy of the job's types.

## Spreading a root state

A worker aborts its download when a newer version is announced. The relaxation publishes every 7 s, and the model took 6 s
to reach 1,000 machines, so there most workers might never finish one. This was found by reading, not in a run.

| Option | Verdict |
|---|---|
| Let a download finish | Its sources have dropped that version by then, so the leader would serve everybody |
| Publish less often in a large cluster | A fault would repeat more work, and a slow network stays unsolved |
| **The leader holds an announcement for four times as long as it took to reach half of the workers** | Follows the real network. The combiner still gets every version |

## A trivial incumbent

Any first solution took the initial weights away. With `--relax-rows` the origin is one, and the neighbourhood search then
gains steadily, so it got nearly all threads, and a dive at full size took 45 s on one of six. The dives now keep up to half
of their weight while the gap is above 20%.

## Roles that moved without a fault

On four equal machines the relaxation changed its combiner after 70 s. Its reserved cores are idle in serial phases of a second
or two, which looks like an overloaded machine. Leaving them out of the speed would hide a real overload, and a longer average
would react late to a stopped process. So there are two measures: a fast one in which a reserved thread that wakes on time counts
as running, and one over about 25 s in which it does not.
