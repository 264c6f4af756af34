# Many small workers on one machine

## Problem

On the same 32 cores, a full-size model had a gap of 33.6% after 120 s with 32 one-thread workers, and 7.9% with two workers. The relaxation and each dive
ran on one thread.

## Options

| Option | Judgement |
|---|---|
| Thread teams across processes, in shared memory | Not built. Every parallel kernel would need relocatable data, and would wait at a barrier for a killed process |
| One process for the machine at start-up, and the others exit | Changes the worker count, and what a supervisor sees |
| A pool as large as the machine, with most threads parked | Many decisions read the pool's thread count |
| **Lending for each run**, over an abstract Unix socket | No solver code changes. The name of the socket elects the borrower, and the kernel reports each exit |

A pool can park threads but not grow. So late processes search alone until a restart would double the borrower's threads, and the delay of that
restart doubles, so that a process in a crash loop cannot stop the others. Processor time is charged to the borrower, so only processes of one cgroup meet.

## Measurements

[Groups](../../docs/internals/groups.md#figures) has three runs: 1.0, 1.13 and 1.29 times the time of one large worker to a gap of 5%, at a resolution of 4 s. The first
gap comes up to 4 s later, probably because presolve still has one thread. Each lender loads the model too: the resident sizes sum to 9 GB against 1.6 GB,
with shared pages counted for each process.
