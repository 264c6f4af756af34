# Simulator

## Problem

10,000 seeds of the real cluster code have to run in minutes, replay exactly, and include SIGSTOP, clock jumps and lost
unsynced writes.

## Options

| Option | Assessment |
|---|---|
| turmoil | Not tried. The code already takes its sockets and disks from traits, so turmoil would have supplied only the stepping loop, which is 60 lines here. The faults (power loss without FIN, replayed connections, a clock per process) were easier to write directly. |
| One runtime, with a task wrapper per simulated process | Would skip idle time, but every `tokio::spawn` in every crate would need the wrapper, and all processes would share one clock. |
| One paused tokio runtime per process, stepped by 4 ms | Chosen. A crash drops the runtime, SIGSTOP skips its steps, and a clock jump is `advance`. Product code uses plain tokio. |

A seed simulates about 20 s and costs 0.1 to 0.15 s of one core.

## Determinism

- `select!` and `watch` draw from tokio's own generator, which can be seeded only with `--cfg tokio_unstable`.
- The replay test failed on its first run. A dropped runtime drops its tasks in an order that depends on
  process-wide task ids, and each closed stream drew a random delay. Closing now draws nothing, and pipes are ordered
  by their own id.

## Duplication over TCP

A frame cannot be duplicated inside a stream. Real duplicates come from retries after a reset, which the resets
produce. In addition the network replays all that a client once sent on a new connection. TLS prevents that in reality,
but it delivers old Raft requests and old checkpoints arbitrarily late, which is what P4 is about.

## What it found

| Finding | Fix |
|---|---|
| A 15 s stall of replication after a follower's power loss | Adaptive append timeout (`raft-storage.md`) |
| A healthy job ended as `failed`: closed connections of a live worker counted as crashes, and its leaf was split down to a point and quarantined untried (1 of 4,300 seeds) | The scheduler withdraws the blame when the worker returns |
| A node that crashes every worker failed the whole job before it was split (10 of 1,082 seeds) | Every reported failure blames the held leaves |
| Racing and replayed failure reports quarantined a root that was never split (1 of 10,000 seeds) | A split comes before any quarantine |
| A job that was cancelled and resumed while its presolving worker was disconnected hung for ever (1 of 20,000 fresh seeds, after the first 10,000 were clean) | The worker announces the run that it presolves, not the job |
| `AcceptUncommittedCutoff` was invisible, because the worker never sends such a cutoff | The defect now removes the worker's guard too |

It found no safety violation in the replication code. The seeded defects show that this is not for lack of power
(`seeded-defects.md`).
