# Build profiles

## Problem

A release build was the README's first command, and every experiment needed one. All solver crates were finished after a fifth of its time. The rest went to the asynchronous and serialization code
of `api`, `coordinator`, `replication` and `cli`, each in one codegen unit, and to the simulator, which a plain `cargo build` included.

## Decision

The numerical crates keep one codegen unit, and the others get 16. `default-members` names only the binary. The `profiling` profile is incremental.

Measured on a quiet machine with 32 AMD EPYC cores. The builds ran once each, and the solves three times, alternately.

| | Before (d8c2bbeb) | After (4f60824c) |
|---|---|---|
| Release build from nothing | 428 s, even without the simulator | 132 s |
| `--profile profiling` after one changed constant in `policy`; in `cuts` | Not measured | 13 s; 11 s |
| Geometric mean of 15 MIPLIB models on one thread, with equal node counts | 2.83, 2.89, 2.82 s | 2.90, 2.65, 2.61 s |

The three changes were not timed separately. Boxing the top-level futures was not tried, because the target of 3 minutes is met without it.

## What it costs

The incremental caches take about 2 GB for each profile. A change to `model` still rebuilds nearly every crate.
