# Presolve on several threads

## Problem

Presolve was half of the [serial path](serial-path.md), with a flat profile: about twenty passes that each find little, limited by cache misses.
Backups run on workers of any size, so the result must not depend on the threads.

## Design

From 500,000 nonzeros on, all threads screen the unchanged problem, and one thread checks and applies the candidates with the serial code.
Probing, clique merging and nested rows search in batches whose sizes follow counted work. A search gets 5 million operations, and earns more with each change.
A reduction's own changes no longer make it due again. `Options::assumes_large_problem` runs all of this against enumeration.

Single runs on 4 threads of a loaded machine, in seconds. Equal runs differ by up to 30%.

| Version | Real week | `rail` | Rows left of the week |
|---|---:|---:|---:|
| Serial | 10.0 | 3.5 | 1,721,790 |
| Screens, batches, and [cliques for pair rows](pair-rows.md) | 7.0 | 2.2 | 620,802 |
| Also earned budgets, fewer repetitions, and uncompensated sums for integer data | 2.7 | 1.7 | 634,719 |

The cost: rail03 keeps 128,075 rows instead of 123,199, and `connection` 179,318 instead of 173,246. No other of 126 models changed by over 1%.

## What failed

- Probing on the working columns, without a copy, made chromaticindex1024-7 six times slower: it skipped the unused side of long columns without counting that work. Such columns get a filtered list.
- `petgraph`'s union-find does not make the least element the root. One caller relied on that, and panicked.

## Selected values

HiGHS reduced our result for traininstance6 from 3,244 rows to 531, all by probing. Its equations select one of 500 values for a sum of multiples of 10.
Comparing residues finds the same fixings in one pass: 534 rows in 0.03 s. HiGHS alone leaves 2,314. dc1c and dolom1 already had fewer rows than with HiGHS.

## Symmetry above 200,000 nonzeros

The search for single automorphisms needs several passes for each. Identical parts need about nine in all: they are the components that remain without the uniquely colored
rows and columns. On the four largest models this cost 0.08 to 0.4 s and fixed 13 columns of one, so it stops at a million nonzeros. Its effect on solve times is not measured.
