# Short jobs beside a long one

## Problem

With the allocation of [several-jobs.md](several-jobs.md), a short job either waited for the weekly job or took all of its workers. On four one-thread workers with `rail` of 400,000 variables
(0.4.0, one run each), eleven urgent jobs that ran for 8 s in all left a gap of 11.3% instead of 6.8% after 166 s, and a job of equal priority that needed under 1 s was still queued at the end.
At most 64 jobs had workers, so 36 of 100 one-thread jobs waited beside 36 idle workers.

There were three causes. A job claimed all threads after half a second. One priority was served strictly in the order of submission. And a preempted worker dropped its whole search: its loaded model, its LP, its dives and its populations.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a claim grows | One thread for each 2 thread-seconds that the job has had. A job then never displaces more work than it has done, and a job that had idle workers has its full claim when another arrives. | Doubling with the running time: it ignores the size of the workers, and the weekly job would be weak again after each resume. Not built. |
| Jobs of one priority | Each gets one worker before any gets a second | Equal shares: 20 scenarios would leave the weekly job a twenty-first of the cluster. Not built. |
| What a preempted worker keeps | Its search with all threads paused inside their tasks, but no leaf and no role. It returns as a new worker would, by its first load report. | Keeping the leaves, and registering again as after a partition: the other workers take those leaves within milliseconds, so both would search them. |
| When that state is valid | While the leader's process and history are the same. That ledger never loses a commit, so no comparison is needed, and no new message. | Sending each suspended state in the handshake: it would only save the state across a failover during a preemption. |
| When it fits | Until the later work has taken half of the memory that was spare. A model whose loading would not fit is held back at its length field until the suspended search is gone. | A fixed fraction of the limit: a full-size search alone takes 60% of a 2 GB worker, and a short job needs a few MB. |

## Measurements

One run each, on a machine that other work shared.

- `rail` of 400,000 variables on two one-thread workers, with an urgent misc07 every 15 s: each of the six short jobs that were read ran for 0.2 to 0.6 s on one worker, which then resumed its suspended search. The job of equal priority had ended at the first reading.
- An LP beside a job that retries without enough memory now ends, after 194 s. Its search began twice, where it began eight times in 480 s and never ended.
- 600 jobs of 30 ms on four cores, with three replicas: 63 jobs a second instead of 49, against 97 to 106 for a process pool. The leader spends 15 ms of CPU on each, in a flat profile of context switches, file creation and syncs.
  The workers compute for a fifth of the time, and otherwise wait for commits. So 80% of the pool's rate needs jobs that take fewer log entries, not tuning.

## Costs

- An urgent job that is large gets 1,000 workers after about 15 s instead of 0.5 s. Its presolve uses one worker for most of that time anyway.
- A sweep of more jobs than workers at the weekly job's priority leaves that job one worker. Give the sweep a lower priority.
- A presolve in progress, and a search with lent threads, are still dropped.

## What remains

- The ledger settles every running job after each command, and the scheduler visits each in every step. That is quadratic in the running jobs.
- A tiny job takes six log entries in sequence, during which its worker waits.
