# Several jobs at once

## Problem

A cluster ran the first job of its queue. Used as a planning team would, an urgent replan's deadline expired behind a 3-day job, and the workaround cancelled that job.
With 200 small jobs, six workers waited 84 to 99% of the time, because all six loaded each job and one solved it.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Unit of sharing | A whole worker process | Threads inside a process: the memory guard cannot attribute memory, and every message would need a job. |
| What is replicated | The priority, the thread limit, and `StartJob` | The allocation: no answer depends on it, and a new leader rebuilds it from the registrations. |
| Who starts a job | The ledger starts the first, as before; the leader starts the others when they get a worker | Running all active jobs: each command would visit a queue of 100,000, and stored logs would replay differently. |
| A preempted job | Stays `running`, without workers | Back to `queued`: its epoch would change, and clients would see a status go backwards. |
| Moving a worker | `LeaveJob`, a last checkpoint, `JobLeft` | A plain `SetJob`: it discards up to 4 s of each worker, and an acknowledgement of the old session could reach a new session of the same run. After a timeout of 1 s the worker reconnects, for that reason. |
| Failures | Errors count per worker and job, and the evidence against a job covers all connected workers | Evidence from the job's own workers: a job that has one faulty worker would fail. |

The allocation is one rule. Each job makes up to three claims (a reservation, its demand, the surplus), all claims have one order, and a claim takes free workers and then those of the last claims.
Two simpler rules were discarded on paper:

- Taking from the last *job* moves two workers for one. An urgent job takes the only worker of a job with a deadline, which then takes one from the weekly job.
- Strict order within a priority makes the first of 200 two-second jobs evict five others after its first half second. Hence the 5 s for which a later job keeps a worker.

A job claims one worker for its first 0.5 s, so a trivial urgent job does not unload the weekly model from 1,000 machines. That is a quarter of the 2 s in which an urgent job has to get its threads.

Each job has its own outbox, and a message for a worker that has left the job is dropped there. Without that, the verdict on a solution would carry one job's objective into another job as a cutoff.

## Measurements

[Sharing a cluster](../../docs/user/sharing.md#measurements) has the figures. With jobs of a tenth of a second, the four Python clients and the commits between two jobs are the likely limit; this was not profiled.

## Costs

- A job with one worker confirms its bounds on that worker, although the cluster has others. They would have to load the model first.
- A preempted worker drops its model, and the improvement tasks lose their uncommitted populations.
- The fault harness asserted that one job runs at a time. That check now asserts the order of starts, and that no worker is in two jobs.
