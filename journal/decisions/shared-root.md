# One root for all workers

## Problem

Every process solved the first-order root of a large model and separated its cuts by itself. A
one-thread worker spent half of its core on a bound that an eight-thread worker had minutes earlier,
and held 850 to 930 MB for it. The leader also kept four transfers of each model running until the
last worker had it, so its share grew with the cluster.

The figures are for `generate rail --variables 400000 --seed 1001` on three 8-core virtual machines:
three replicas and an 8-thread worker on the first, and one-thread workers on the others.

## Roles

The scheduler gives the root to the worker with the most threads. The others follow: they take the
relaxation's solution as the guide of their neighbourhoods, and a few strong ones dive from it.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How the bound reaches the ledger | The solver reports `min(bound, cutoff)`. The leader passes it on, and whoever holds the root leaf commits it | Making the solver the holder: the leaf moves with races and failovers, and the role would have to follow it |
| What the bound assumes | Nothing, because of the minimum, so it waits for no commit | Sending the cutoff along and waiting for its solution: more state, for the same number |
| Reduced-cost fixings | Not sent: at a gap of 300,000 cost units no reduced cost fixes a column | |
| How a snapshot travels | The solver uploads it, the leader keeps it in memory, and it spreads like a model | From the solver alone: workers without `--listen` could not serve it, and it would die with the solver |
| How often | After 40% of the root's age, between 3 and 120 s | After each round: a follower rebuilds the relaxation for each |
| Failure | The next strongest worker resumes from its last snapshot | A permanent second solver: it costs a strong worker, and saves a few rounds |
| Straggling | A backup starts after 90 s without a first snapshot, and the first to publish keeps the role | |
| Bound work on other machines | None: exact local cuts gained 0.06%, and block MIPs nothing | |

The first snapshot has 0.9 MB. A follower with one thread needs 320 to 430 MB, mapped models included.

- **Fault that a test found.** After a failover, an interim solver and the returning one both claimed
  the root, and the lower connection id won. The higher bound now wins. The first worker to return also
  looks like the strongest, so a new leader changes no role for 3 s.
- **Racing restarted the pool.** Each racer of the root leaf got other settings, which restarts its
  pool. A large search now ignores them.
- **The simplex root.** Only the solver tries it on 20,000 rows or more, and the others start theirs
  when it has finished. After 20 s it gets a tenth of its thread for as long as incumbents arrive.
  Giving it up was rejected, because on some large models only the tree finds a solution.
- **Threads.** The share of the bound is measured against the threads of the whole cluster, so with
  many workers the solver gives the bound all that it can use.

## Distributing the model

A worker needs the model (92 MB) and the presolved model (84 MB). zstd at level 1 takes each to 17 MB.
The leader compresses once, and workers pass on the compressed bytes. With fewer than four workers
nothing is compressed.

Each peer serves four transfers at a time, because setting up a connection takes much of a transfer.
That gives 5 rounds for 1,000 workers, where one transfer at a time needs 8. The leader sends six
copies, and more only to a worker whom two peers have failed.

Time from the commit of presolve until the last of 33 workers, each with its own cache, has both blobs:

| Sources | Run 1 | Run 2 | Copies of the presolved model from the leader |
|---|---:|---:|---:|
| The leader alone | 10.1 s | 10.5 s | 32 |
| Peers | 5.7 s | 5.5 s | 5 |

Sixteen workers share each machine here, so some peer transfers do not cross the network, and
unpacking competes for the cores.

One failed transfer used to remove its source. A single worker that cannot reach its peers would then
remove them all, so it now takes two failures in a row, and that worker goes to the leader.

## Thread time

Threads that lend their core to the first-order solver counted as searching even during a dive, and
`busy_threads` counted only threads with a node. A lent thread now counts as what its borrower does,
and workers report their busy threads. In a 120 s run on 24 threads, 25% of the time was the root, 68%
heuristics, and 7% waiting, nearly all of it for presolve. `busy_fraction` is defined as tree search, so
it is low for such a job.

## Stopping

Ten jobs on two 4-thread workers were ended by a time limit or a cancel, 2 to 45 s after submit. Each
ended within 34 ms. The workers were idle 0.4 to 1.2 s later, and 1.8 s later in the job that ended while
they built their solvers.

## Losing the root solver

On seed 1003, the 8-thread solver was killed after its round 6, and the leader 20 s later. A 4-thread
worker finished round 7 within 15 s of round 6, and the bound went on rising through the failover.
