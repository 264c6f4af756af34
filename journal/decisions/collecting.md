# Collecting: what moves between workers, and from whom

## Problem

The first scheduler followed UG: when the pool ran low, it asked the workers with the best bounds for
one leaf each. The tests with a few workers passed. The first run with 1,000 emulated workers of 20
threads was **38% busy**, with an empty pool throughout and 73,000 transfers in 45 s.

The machine was loaded, so the first guess was the slow disk. To separate the algorithm from the
machine, the benchmark got `--paused-time`: everything runs on one thread and on emulated time, and
only a synced write takes time. The collapse was still there (53% busy with 48 x 20 threads).

The cause is the tree. In the synthetic tree the smaller child holds under 1% of its parent at more
than a quarter of the nodes, and the bound predicts the logarithm of the size only within 25%. One
leaf out of a frontier of hundreds is therefore nearly always tiny, and its receiver is idle again
before the next commit.

## Options

Busy fraction of a 10 s run on paused time with a 10 ms sync, one run each (they are reproducible).
Ramp-up and ramp-down are included, so 97% here means 0.3 s of waiting per thread.

| Change | 48 x 20 | 500 x 1 |
|---|---:|---:|
| One leaf per release | 53.0% | |
| A bundle of up to 1 leaf per thread, kept together | 91.5% | |
| ... 8 per thread | 93.5% | |
| ... 16 per thread | 94.0% | 95.3% |
| ... 64 per thread | 94.1% | |
| 16 per thread, and the donor flushes its stacks first | 97.1% | 96.8% |
| **... and the pool's reserve covers 4 refill times** | **97.6%** | **97.2%** |

- **Bundles.** A donor releases every second node of its frontier, heaviest first, and the bundle goes
  to one receiver. That is about half of the work whatever the bounds predict.
- **Flush first.** Best-first threads hold the heaviest nodes, so the queue alone is light.
- Dividing one release into at most 1, 4 or 16 bundles made no consistent difference.
- Prefetching (a worker doubles its demand after an assignment shorter than 20 ms) cost up to one point
  here: 96.5% with it and 97.1% without at 48 x 20, 94.4% and 95.5% at 500 x 1, both with round-robin
  donors. It stays for a large pool of small leaves, as after a resume, where one leaf per round
  trip is the alternative. Its gain there is not measured.

### Two definitions of heavy

500 x 1 threads, 10 s, paused time, seeds 1 to 3:

| Heavy means | Busy | Checkpoints |
|---|---:|---:|
| **Lowest bound** | 96.7%, 96.6%, 96.6% | 17,000 |
| Lowest depth | 94.5%, 94.6%, 94.5% | 41,000 |

Depth stays as `Heaviness::Depth`. This comparison favours the bound, because the synthetic bound is
derived from the subtree's size; it was not repeated on real models.

Donor orders that ignore the nodes were worse. With the releases under way limited to 16, as for a
saturated leader: lowest bound 85.4%, most open nodes 75.8%, round robin 72.8%, longest since its last
assignment 43.2% (it halves the same donors until they have nothing).

A wrong guess: that a worker should search a new assignment for a while before it splits, so that only
pieces worth a transfer move. With the same limit, a delay of 5 ms gave 85.4%, 40 ms 83.9%, 160 ms 76.3%
and 500 ms 56.2%. The delay is now 2 ms.

## Real trees end differently

The synthetic tree keeps most of a frontier's work in its 16 heaviest nodes. Late in a real proof,
best-first search has consumed the large nodes, and a donor holds 2,000 nodes of a few milliseconds each.
A bundle of 16 lasted 30 ms. The receiver of the best bounds also became the next donor, so one small set
was halved again and again.

16 one-core machines, `mknapcb_30x250_22`, about 33 s, one run each:

| Release | Donor | Checkpoints | Waiting |
|---|---|---:|---:|
| 16 leaves | Lowest bound | about 13,000 | 8% |
| 64 leaves | Lowest bound | 1,988 | 1.4% |
| Half of the queue, up to 1,024 | Lowest bound | 1,315 | 1.3% |
| 64 leaves | Lowest bound and most open nodes in turn | 1,257 | 0.8% |
| **Half of the queue** | **In turn** | **909** | **0.7%** |

Taking turns also helps on the synthetic tree, although most open nodes alone had lost there: 3,855
transfers instead of 5,278 at 500 x 1, and 368 instead of 560 at 50 x 20. A release that no idle worker
waits for keeps the limit of 16 per thread, since it only spreads the best bounds.

## Keeping the bound rising

On a 10 x 1,000 knapsack with a 60 s limit, 256 machines proved a **worse** bound than 16: a gap of
95 against 81, at 19 times the node rate. The frontiers were full, so the workers searched
depth-first. The leader collected the best leaves and pushed them to other workers, which were full
too, did not branch them, and released them again.

Each push now raises the receiver's open node limit by 128 per thread, up to 8 times the limit.

| 256 machines, 60 s, one run each, same cluster | Gap | Open nodes | Nodes |
|---|---:|---:|---:|
| Before | 99 | 608,000 | 9.3 billion |
| After | 69 | 1,592,000 | 9.0 billion |

A full receiver searches the pushed leaves depth-first, and its earlier stacks stay open. In a tree that is
too large to finish, the open nodes therefore grew without limit: by 13,000 a second at 1,000 x 20, and to
28,002 after 600 s with 16 x 2 threads and a budget of 256. Above 10 times the budget the leader now stops
collecting unless a worker needs leaves, and that run ends with 2,849. What this costs the bound of a long
run is not measured.

Not built: spilling the worst leaves of full workers to the ledger, which has room for 10 million. It
would keep all workers best-first for longer.

## Backups

A worker that leaves a release request unanswered for 2 s while others are idle has its leaves
duplicated, and the first commit wins. The first version handed the straggler new leaves at once, and
each cost another 2 s (11.4 s for a test whose ideal is 4.5 s). A known straggler now gets its backup
after 125 ms and is served last.
