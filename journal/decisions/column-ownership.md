# Improvement on many threads: ownership and latency

## Problem

On 1,000 cores, 40% of the gain of the offered moves was lost to repeats and conflicts.

## Method

The example `improve_cluster` of `shunter-search` runs the real sources of many workers on one dive, with fixed delays for messages and commits. For more threads than
cores, a preloaded `clock_gettime` returned the processor time of the process divided by its threads. 48 threads on 20,000 columns are as dense as 1,000 on 400,000.
*Lost* is the share of the gain of all attempts that the committed objective lacks, so it includes conflicts inside a process. All figures are single runs with debug assertions.

| Gap, and lost gain | `consist` | `refueling` | `rail` |
|---|---|---|---|
| The dive | 14.40% | 9.70% | 2.94% |
| 2 threads, 32 s | 9.88%, 5% | 8.09%, 2% | 2.23%, 2% |
| One process of 48 threads, 2 s | 10.12%, 57% | 8.63%, 41% | 2.24%, 62% |
| 6 x 8 threads, 2 s, commits of 0.4 s | 10.60%, 85% | 8.93%, 78% | 2.37%, 87% |
| With owned seeds only | 10.68%, 85% | 9.14%, 86% | 2.28%, 75% |
| With the combiner's point sent ahead of its commit | 10.84%, 88% | 8.97%, 82% | 2.32%, 65% |
| And merges every 10 ms | 10.50%, 67% | 8.96%, 78% | 2.30%, 41% |
| **And owned seeds** | 9.98%, 68% | 8.92%, 69% | 2.40%, 58% |
| And threads that avoid each other's follow-up searches (removed) | 10.58%, 77% | 9.16%, 85% | 2.36%, 53% |

## Findings

- **The goal of 10% is missed.** Even one process, without any latency, loses half. At this density a thread has 2,700 matrix entries, about one smallest
  neighbourhood, so disjoint parts for threads would forbid all larger ones. Only seeds are owned.
- Sending the point early helps only if the combiner also merges often. The differences in the gap are within the noise of single runs.
- Most of the loss costs little time. On `consist`, three quarters of all gain is found in the first 0.1 s, and after 0.3 s about 99% of the attempts fail.
- After that, few long attempts decide. On `refueling`, three restarts of 2 s each gave 2 threads a quarter of their gain, and 48 threads had no time for them.
  On `consist`, nearly every thread started the untried dive at once, which took 35 to 40% of the time for under 3% of the gain in the last runs. Limiting that is the next step.
- Merging in the heads was not built: it adds a delay, and the combiner still applies every surviving move. The log line `merged moves` shows whether the combiner is saturated.

[merging-at-scale.md](merging-at-scale.md) continues from here.

An update of the point has absolute values, not a move, so a duplicate is harmless, and a loss ends with the next incumbent.
