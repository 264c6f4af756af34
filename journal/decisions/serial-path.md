# From a model file to the first task

## Problem

All cores wait while one thread reads, stores and presolves the model. Profiles of a local solve on 4 threads of an idle machine, in seconds:

| Stage | `rail`, 400,000 variables | Real week, 1.85 million rows | Calculated limit for the week on 4 cores |
|---|---:|---:|---|
| Parse and transpose | 1.0 | 4.8 | 0.3: 8.6 million lines at 100 ns, and 280 MB of new pages |
| Allowances, encoding, 4 hashes, sync, transfer, validation | 0.6 | 2.9 | 0.2: one pass over 350 MB |
| Presolve | 2.8 | 9.0 | 0.5: 20 passes over 11 million nonzeros at 10 ns |
| The same storage path for the presolved model | 0.6 | 2.8 | 0.2 |

About a third of the week's samples were in the kernel: page faults, copies and file writes.

## Blobs

A blob of 32 MiB or more is stored as independent zstd frames of 1 MiB, and its hash is that of the compressed bytes. Every later stage then handles
31 MiB instead of about 350 (`rail`: 16 instead of 90), and replication needed no change. A process expands a blob once, and the workers of a machine share that copy.
Validation compares sums of hashes of both matrices in parallel, instead of matching their entries.

| Option | Why it lost, without being built |
|---|---|
| Keep the hash of the plain bytes, and compress in the stores | Each replica and peer would expand and hash 350 MB to verify it |
| Store one orientation of the matrix | Each machine would pay for a transposition |

The price: a repeated submit restores a blob that all replicas have lost only if zstd still produces the same bytes.
The threshold was first 16 MiB. That shrank the 23 MB model of a full-disk test, for an estimated gain of 0.1 s.

## Readers

Threads scan batches of MPS lines and look up their names. One thread applies them in order, so errors and dialects stay in one handler.
A hash slot holds a name of up to 8 bytes itself, which needs one cache miss instead of three. The week takes 1.6 s on 4 loaded threads instead of 4.8 s.
About 1 s of that is serial, half of it the insertion of row names. Batches of 2 MiB kept only one to two cores busy on a loaded machine, so they have 8 MiB.

The LP reader is still serial. Prefetched names, a table of name bytes and an early test for keywords together cut `rail` from 2.5 s to 1.3 s (two pairs of runs).

## A solution before presolve

The leader tests the point nearest to 0 after a submit. It tests it again before the presolve commits, so that a run on one thread does not depend on a race.
That serves models that maximize coverage. Models that must cover every train have no such point.

## What failed

- **Huge pages** cut the presolve of `rail` from 1.7 s to 1.1 to 1.5 s by itself. But the week's submit took 3.4 to 3.9 s instead of 2.7 s, and whole starts were no faster.
- **A purge delay** of 3 s instead of 0.1 s in the allocator saves only 12% of the page faults.

## On 1,000 cores

One run each with 125 workers, in seconds after the submit began. The submit itself is now the longest stage. It uploads the file without compression.

| Model | Presolve starts | Ends | Is committed | First search | Last search |
|---|---:|---:|---:|---:|---:|
| `consist`, seed 41 | 3.15 | 4.30 | 4.84 | 5.08 | 6.19 |
| rail03 | 1.55 | 2.45 | 2.67 | 2.87 | 3.72 |
