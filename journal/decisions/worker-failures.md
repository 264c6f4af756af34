# Failures count against the worker first

## Problem

One worker that could not start its threads failed the job of two healthy ones, and failed it again after `resume`. It reconnected
within milliseconds, and the job ended after 30 failures without a new node. The root of a rail model commits no node for minutes.
The same worker could fail presolve alone (two errors) and quarantine a leaf alone (eight): a worker that has just failed is the first to be idle.

## Identity

| Option | Verdict |
|---|---|
| The process id | A supervisor's restart clears the record. |
| The name, or the id of the cache | All workers of a machine share it, so one process would exclude its neighbours. |
| A locked slot file in the cache directory | Needs a writable directory that survives the restart. Containers and full disks, which fail most, have none. |
| **A new process inherits the record of an ended one with the same name and thread count** | Chosen. No file and no protocol change. Lowering `--threads`, the usual repair, starts a clean record. |

Two neighbours that restart together can swap records. The number of records is still right, and the next failure corrects it.
Records are soft state: a new leader pays one failure of each broken worker to learn them again.

## Exclusion

An excluded worker stays connected and is told that there is no job, so `status` can name it and the leader can recall it at once.
Refusing the connection would need a delay in the worker, which a restart clears. The exclusion ends by closing the connection.
Sending the job again on the same one could mix the messages of the discarded search with those of the new one.

If no healthy worker is connected, nobody is excluded and delays do not grow. Otherwise a local `solve` would wait for nothing, and a job
that breaks all workers would leave them excluded for the next one.

## When the job is at fault

"All connected workers fail repeatedly" is not enough by itself. After a failover the broken worker, which is idle, connects first, and can fail three
times before a busy one returns. So the state has to last 10 s. With that timeout the local `solve` of the regression test took 12.2 s to fail, so a
standalone replica has none.

Presolve and each suspect leaf remember the last eight workers that failed on them. A repetition counts only if no other worker is left to try.
A worker with repeated errors in the job is not left to try. At first that applied only while it was excluded. But once a poison leaf has hit all other
workers, nobody is excluded, and a worker that fails before it takes a leaf stayed untried for ever. The leaf was never split, so one broken machine
failed a job that the others would have finished. One of 1,900 seeds of the simulator's scenario `jobs` showed it.

| Option for a leaf that a broken worker keeps failing | Verdict |
|---|---|
| Wait for an idle healthy worker | On a large tree none is ever idle, and the leaf holds the bound down. |
| Forget the suspicion after a timeout | A real poison leaf would never be split. |
| **Forward it to a healthy worker, even a busy one** | Chosen. A real poison leaf costs that worker one checkpoint interval. |

A leaf that *kills* processes is still quarantined after eight crashes (`poison-leaves.md`), not after all workers: without a supervisor that
would end the cluster. So eight different machines that crash on any leaf, and on nothing else, can still quarantine one. `resume` tries it again.

The regression test also found that a pool whose last thread did not start never stopped the others. They kept the worker's threads and address
space, so it could not have recovered from a passing shortage.

## Results

The rail model of 400,000 variables, with two healthy workers and one that cannot start its threads, was `failed` after 22.9 s, and 14.9 s after
`resume`. It now runs for the 90 s of the check, with a schedule. In the scheduler's scripts a broken worker gets 10 attempts in 10 minutes.
