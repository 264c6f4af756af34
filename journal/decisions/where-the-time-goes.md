# Where the time of the weekly job goes

`consist` with seed 9051 (421,276 variables), commit `7f6a5a2b`, on 252 worker machines of 8 AMD EPYC cores, with three separate replicas and a client. Those 2,016 cores
were the most that could be had; the railway has 20,000. The network is tunnelled, and processors can differ by a factor of 2. Each figure is from one run.

    bench/fleet/drive.py --workers 252 --output run consist.mps.gz --time-limit 100 --seed 2 ...
    bench/fleet/phases.py run machines --gaps 0.05 0.03 0.02 0.015

## The time and its limit

**A gap of 1.5% took 96 s. The limit is about 10 s.** Four of the same machines need 276 s with the same seed, 273 of them after the model has arrived. Spread without loss over 2,016 cores,
that work takes 4.3 s. Before it come 5.4 s that no further machine shortens: the upload and the parsing (1.4 s), and the presolve on one worker with its transfers. So the limit is that of this algorithm, not of every possible one.

## Phases

Seconds from the start of `submit`. The shares are of all worker cores, from the kernel, between the 90% of the previous phase and the 90% of this one. "Sending" is all
processor time outside the worker, which is mainly the tunnel. "Idle" includes the 1 to 2% that the hypervisor took.

| A machine has | Half | 90% | Last | Tail | Computing | Sending; MB a machine | Disk | Idle | Waiting for | 32 cores |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---|---:|
| The presolved model | 7.0 | 7.2 | 7.7 | 0.4 | 4.5% | 1.8%; 20 | 0.0% | 94% | The parser, one presolve, and then 13 MB from a peer | 3.2 |
| Started its search | 7.1 | 7.3 | 7.8 | 0.5 | 36% | 1.2%; 0.03 | 0.0% | 63% | Its own set-up | 3.3 |
| The first schedule | 11.83 | 11.84 | 11.85 | 0.01 | 77% | 1.1%; 3 | 0.0% | 22% | The first dive | 9.3 |
| A gap of 5% | 39.96 | 39.97 | 39.98 | 0.01 | 93% | 1.7%; 39 | 0.0% | 6% | Four rounds of the bound | 33 |
| 3% | 48.7 | 48.7 | 48.7 | 0 | 94% | 1.9%; 21 | 0.0% | 4% | The fifth | 61 |
| 2% | 63.8 | 63.8 | 63.8 | 0 | 93% | 1.7%; 31 | 0.0% | 5% | The sixth | 129 |
| 1.5% | 95.9 | 95.9 | 95.9 | 0 | 94% | 1.9%; 94 | 0.0% | 4% | The seventh, and the schedule | 276 |

A gap belongs to the whole job, so a machine has reached it when the leader has committed it and the machine has that schedule. The 32 cores had the model in their caches; without that, they had it after 5.1 s.

| Single requests | Median | Slowest 1% | Slowest | Count |
|---|---:|---:|---:|---:|
| `GET /v1/jobs` | 10 ms | 41 ms | 56 ms | 377 |
| A commit, as the leader's metric reports it | 21 ms | 75 ms | 525 ms | 377 |
| From the commit of a schedule to a worker | 10 ms | 36 ms | 247 ms | 34,524 |

## Why the last were last

There is no long tail. The three last machines to get the model were slower ones: in those 2.2 s the hypervisor took 0.6, 2.1 and 3.6 core-seconds from them, and 0.05 or less from two early ones.

## What stands in the way

The machines are busy, and mostly with work that the gap does not wait for. Heuristics had 77% of the thread time, but the schedule was within 1% of its final cost after 23 s.
The gap waits for the rounds of the bound, whose LP runs on one machine. They ended after 19, 23, 31, 40, 52, 66 and 82 s of running time. Up to a gap of 5%, 2,016 cores were slower than 32.

That one machine also makes the time vary. In the next job on the same cluster, with seed 3, the first three rounds ended after 7, 9 and 12 s, and the gap was 1.44% after 47 s of running time.
The cause of that difference is not diagnosed: the recordings do not say which machine had the LP. No speed work has followed from this measurement yet.

## The same cluster under faults

That second job lost two of its three replicas for 20 s, from its 13th second on. Then 25 workers lost power, and 25 others were cut off for 25 s. Its 2,262 recorded requests show no violation of P1 to P5.
The outage is not in its running time, although the workers went on for a part of it.

The log of the first job showed [one bug](../bugs/log_credits_merged_moves_to_tree.md).
