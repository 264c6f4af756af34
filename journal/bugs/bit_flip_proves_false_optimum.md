# One flipped bit proves a false optimum

## Problem

One exponent bit in one worker's copy of the root bound ended a rail job as `optimal` at a gap of 4.7%. The audit checker exited with 0,
because every claim was undecided.

| Path from one number to the job's bound | Now |
|---|---|
| Each worker's status carried the best bound that it knew, and the leader committed the maximum. | Deleted. A task offers a certificate. |
| The leader sent that maximum back, and each worker pruned with it. | The copy guides only decisions. |
| The ledger copied it into every open leaf, and so into the workers' frontiers. | It is stored beside the tree. |
| A new combiner took the number in the root state as proven. | It certifies the stored duals, or offers the stored block bounds. |
| The simplex root raises or closes the leaves of its worker. | A result of the tree, and an assumption. Stored twice. |
| A restart gives the new root leaf the job's bound. | Unchanged. A frontier stores each bound twice. |

## Options

Only the last one was built. The others were rejected by estimate.

| Option | Verdict |
|---|---|
| The certificate inside the root state | A state is published every 7 to 20 s, and goes to all workers. The best duals can belong to the cuts of an earlier round. |
| Evaluate the duals that the state already has | They have single precision and are not repaired, so the bound differs and no worker can be blamed. |
| The leader evaluates | The coordinator would need solver code and the presolved model. |
| A separate blob, which the leader holds in memory for one other worker | Chosen. Stored root states keep their format. |

The minimum of two results needs no vote, so a third worker is asked only to find the faulty one.

## Measurements

The machine was shared with other load. Local solves on 4 threads, alternating with d1d5aa71. That binary has the release profile, and the new one
the profiling profile and the canonical model too, so the difference is not that of the confirmation alone.

| | d1d5aa71 | New |
|---|---|---|
| Knapsack, 3 x 30, median of 40. It ends before any task starts, so it confirms nothing | 29 ms | 35 ms |
| Rail, 40,000 variables, seed 7, to a gap of 12% | 5.0, 5.0, 6.6 s | 4.4, 6.4, 4.9 s |

| Variables | Certificate | From the offer to the decision, development profile |
|---|---|---|
| 40,000 | 0.3 MB | 25 to 172 ms |
| 400,000, first 50 s | 1.4 to 1.8 MB | 113 to 810 ms |

## Wrong guesses

- The duals alone are no certificate. The certifier inherits implied column bounds from removed cuts, so the certificate has to list those that it uses.
- Without the unused cuts, the terms are added in another order, and the bound differed by 7e-11 of its value. Cancellation could enlarge that and refute a healthy
  worker. So the author evaluates its own bytes, and claims no more than that result.
- A corrupt copy does not always fail only the search. The I/O thread also reads the frontier, and then the process exits.
- Three audit tests passed only because an export with no confirmed claim gave the exit code 0.

## Costs

- A worker whose simplex root closes the problem now closes only the leaves that it gets, instead of ending the job. This is not measured on many workers.
- The bound at a time limit can lack the progress of the last 2 s, or 8 s with `--audit`.
