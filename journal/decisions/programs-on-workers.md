# The leader's linear programs

## Problem

The leader solved linear programs at six call sites, on the processors and in the memory that Raft and the scheduler need. `duals` may take 240 s, and the completion of a start 100 s.

## Decision

A request has to succeed without workers: a feasible start is the job's solution when `submit` returns, and `duals --data-dir` has no cluster. So the leader keeps the solver and its memory guards, and a worker is an optimization.

| Program | Runs on | Why |
|---|---|---|
| `duals`; the completion of a start, or of a plan for the next level | A worker, from 20,000 nonzeros on | No proof depends on duals, and the leader verifies a completion as it does any solution. It repeats one that the worker refuses. |
| The limit of an objective level | The leader | A wrong limit is a wrong answer, and it has no certificate that a second evaluation could check. |
| The greedy point's completion, and a plan's for other levels | The leader | They are on the path of a commit, and end after 5 s. |

The program travels whole, on a connection of its own, whose end cancels it. Sending only the hash of a model that the worker has cached would save the transfer, but duals need another program than the job's, and the worker may have another job.
The scheduler knows nothing of it: the workers that are not failing take turns. The threshold is that of the leader's small programs, and was not tuned. No time was measured.

## What remains

- The leader still reserves its memory for each program, in case it has to solve it, so it runs one large `duals` at a time, and refuses one that only a worker could hold.
- Two workers that agree could compute the limit of a level.
- A worker that is lost late leaves the leader only the rest of the time limit.
