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

## Limit

Real kills in a row look the same as a poison leaf. With one worker that was killed 15 to 23 times before
it committed anything, a healthy job ended as `failed`. It is resumable, and its message says so.
