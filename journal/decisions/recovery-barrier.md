# Recovery barrier

## Problem

Raft assumes that a voter never forgets. A replica with an empty or restored disk forgets two things: entries that it
acknowledged, and votes that it granted. Either loses committed data. With the barrier removed, the model checker
finds a loss within 520 states and the simulator within a few seeds.

## Where the barrier sits

| Option | Assessment |
|---|---|
| Run Raft with elections off, and filter its messages until it has caught up (the first outline) | Not built. A follower's replies count towards the commit index and the read quorum, so the filter would have to forge or hold them, and polling needs a second way to copy a log anyway. |
| Recover first, start Raft afterwards | Chosen. A replica without a Raft instance cannot vote or acknowledge by mistake. Both ways of recovering end in one `Plan` (source, minimum log id, minimum vote) and share one copy routine. openraft is used unmodified, and sees an ordinary restart. |

The cost is a copy protocol of about 80 lines. It sends only the entries after the common prefix.

## What the outline lacked

1. **One poll round is unsafe with 5 replicas.** Replica 4 loses an entry that 0 and 3 also hold. It polls 3 just after
   3 lost its disk; 3 recovers; 0 loses its disk; it polls 0. Never were more than two disks lost, yet 4 saw no copy,
   and 1, 2 and 4 can elect a leader without the entry. Fix: two rounds, counting only replicas with the same boot id in
   both. They were then all up at one instant. Found by reasoning; the schedule is now a test of the model, which
   fails with one round and is blocked with two.
2. **Polling the voters of the newest membership is not enough.** A candidate that holds a forgotten vote must be
   among the polled replicas. A learner can be such a candidate if it alone received the joint entry, and so can a
   replica whose removal is not committed. So the poll covers voters and learners of every membership from the last
   one known to be committed. A removed replica never sends vote requests, and a leader never removes itself. This
   part is covered by argument and by simulation; the model has a fixed membership.
3. **The commit index has to be stored**, or polling would wait for a removed replica for ever. It rides on the next
   log write, and is written at once only when it passes a membership entry.
4. **Visible losses can exceed the assumption.** With two of three disks empty, "the most recent log" is a guess.
   The barrier waits for the operator then.

## Why the leader must commit a new entry

A read quorum looks sufficient, but is not with 5 replicas. The recovering replica may have voted for candidate C in a
higher term. A third replica can confirm the old leader, and vote for C afterwards; C then wins with the forgotten
vote while the old leader commits through the recovered replica. A new committed entry makes C's log too old for a
majority.

## The override

It is a marker file, consumed by one start. The forced replica advertises it in its poll replies, so the operator
forces one replica, not each. The term jumps by 2^20, so that a replica that returns with a later log of the old
history cannot win a poll against the new history.

## Model checking

The model is an abstract Raft in which an exchange is atomic but is acted on later, with every poll and copy a step of
its own. It calls the product's `decide_from_polls`. Progress is checked as "from every reachable state, a fixed
fault-free schedule ends in a new commit", once with all replicas up and once with only a running majority. That shows
that no state is stuck; timing is left to the simulator. Current state counts are in docs/benchmarks/replication.md.

| Weakened protocol | States until the counterexample (3 replicas, one run) |
|---|---:|
| No barrier | 520 |
| Log copied, but no minimum vote | 9,804 |
| Leader hands out its state without a quorum | 7,050 |
| One poll round | scripted, 5 replicas |

Five replicas with polls in any order did not finish in over 30 core-minutes, and the run was stopped. Polling in a
fixed order gives 63 million states.
