# Telling a poison leaf from bad luck

## Problem

A leaf that crashes its worker would otherwise take down the cluster, one worker at a time. The leader
only sees a connection close, and does not know which of the worker's leaves was running.

## Design

Each leaf of a crashed worker gains a crash. Committed progress resets the count.

| Crashes | Treatment |
|---|---|
| 1 | None, but the worker's leaves are spread in bundles of 8 |
| 2 | Alone, on a worker without other work |
| 3 | Branched without a solve. Each child inherits the count, and gets one attempt |
| 8 | Quarantined. It stays open and limits the bound; `resume` retries it |

Presolve gets 4 attempts, and 4 more without its optional reductions. A reported panic counts as 4.

## Failures, all found by the simulator

| Seed | What happened | Fix |
|---|---|---|
| 2374 | A live worker's connection was reset three times. Its leaf was split down to one point and quarantined untried. | A process that registers again withdraws its crash. A leaf that cannot be split is searched. |
| 2480 | Racers failed together below the root. Each was excused because another still held it. | A reported failure always counts, and a race takes no new racer after it has lost one. |
| 7130 | Racers that failed together took the root past the split, straight to quarantine. | The count stops at 3 until a split was tried. |

## Kills that look like a poison leaf

With one worker that was killed 15 to 23 times before it committed anything, a healthy job ended as
`failed`. A closed connection looks the same whether the leaf or the operator ended the process.

| Option | Why not |
|---|---|
| A higher count | It only moves the limit, and a real poison leaf kills that many more workers. |
| Count only failures that a worker reports | A segmentation fault or the out-of-memory killer reports nothing, so such a leaf would kill workers forever. |
| Ignore crashes while other workers crash too | A cluster of one worker has no others, and a large one always has some. |
| **A control experiment on the same worker** | Chosen. |

Up to the split, every crash counts, since isolating and splitting cost little. Beyond it:

- The leaf goes only to a worker that has been up 8 times as long as the last holder survived with it.
- A crash counts only if the worker had been up 4 times as long without the leaf as with it.
- If a worker without any leaf crashes while the leaf waits, machines are failing by themselves, and the
  leaf's count returns to 0.

Five such crashes have to follow each other without a commit. Workers that are killed at intervals never
reach the uptime, and a poison leaf passes each time. Presolve follows the same rule for its last 4
attempts. The scheduler's tests kill 99 workers in a row, and the job continues; a leaf that kills each
holder after 1 s still fails it.

The price is time: a leaf that needs a minute to crash its worker waits 8 minutes for each attempt if all
workers are new. A reported failure is not delayed.
