# The threads of a dive

## Problem

A dive gains nothing before its end, so the policy gave its threads to neighbourhoods that polished a schedule which the dive then replaced.
A credit for each epoch did not change that. On full-size `rail` with 8 threads, the gap stayed near 9% from 50 s until the dive ended at 86 s.

## Decision

A dive claims a share of its process, and is no longer limited to 10 threads. The credit is gone. Single runs on a loaded machine:

| Option | Result |
|---|---|
| 75% for the first dive of a method, and `1 / n` of it for dive `n` | `rail` has 5.7% after 31 s on 10 threads. The relaxation also got more threads meanwhile, so this is not the gain of the claim alone. Later dives starved the bound |
| 70%, then 40% and less; nothing for a dive with twice the incumbent's gap; no quick dive beside a careful one | Chosen, but not timed by itself |
| A third of 16 threads for the repair from the origin | It timed out with 273 rows left, where one thread needs 7.5 s. Not kept |

A due dive waited 8 s for its first thread, because the relaxation releases none for a demand of one. It now asks for its whole share.
The first schedule still comes 3 s after presolve on `rail` with 16 threads, and 40 s after it on `roster` with 8.

## Dives on row pairs failed

A simplex dive removed the columns that cover only one of two rows which the LP nearly always covers together.

| Model | Optimum | LP while hundreds of columns are fractional | Near the end of the first dives |
|---|---:|---:|---:|
| ds | 93.5 | 57 to 60 | 917 to 1,141 |
| dolom1 | 6.61 million | 6.56 to 6.64 million | Over 80 million |

One pair a step behaved like ten: the LP stays flat until too few columns are left, and then rises at once. After 45 s on 4 threads
the incumbents were 353 and 14.8 million, against 311 and 13.5 million after 40 s without it. Not kept. Proximity search is untried.
