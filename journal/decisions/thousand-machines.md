# The run on 1,000 machines

## Problem

The largest real cluster so far had 256 machines, and its long solves all stopped at a time limit. A cluster of
1,000 could be held for under half an hour, so the instance had to be sized, and every defect found, beforehand.

## Sizing the instance

`estimate_tree` samples the proof below a known optimum. Its first version expanded one node at a time, and
was 2 to 3.5 times too high on the 10-row instances: a node that is loaded from its path lacks the reduced-cost
fixings of its ancestors. Searching each sampled leaf for 300 to 2,000 nodes removed most of that.

| Instance | One node at a time | 300 to 2,000 nodes | Real proof |
|---|---:|---:|---:|
| 10x250_21 | 2.5e7, 3.5e7 | | 1.5e7 |
| 10x500_25 | 2.1e8, 4.2e8 | 9.5e7 | 8.9e7 |
| 30x250_21 | 1.8e8, 2.0e8 | 1.3e8, 1.6e8 | 1.6e8 |
| 10x500_03 | 4.4e9, 4.9e9 | | 1.8e9 |
| 10x500_04 | 1.7e11, 2.0e11 | 3.8e10 to 8.7e10, six seeds | 7.3e10 |
| 30x250_06 | 1.4e11, 3.1e11 | 6.8e10 to 1.8e11, six seeds | 8.3e10 |

Of the 40 instances with 10 x 500 and 30 x 250, only these last two come near 10^11 nodes. A wrong guess: that
30 x 250 was out of reach altogether, because its gap barely moves in 20 s. 30x250_21 takes 5 minutes on one core.

## What the rehearsals found

| Cluster | Symptom | Cause | Change |
|---|---|---|---|
| 16 machines | 6 times the nodes of the proof | Every process ran the same heuristic passes | [Passes by region](dense-core-search.md) |
| 16 machines | In the second half of a proof, 47 checkpoints a second from each worker, and up to 20% waiting | Below | Larger releases, and donors by size |
| 64 machines, 640 processes | All connections dropped at the start of a job, and 6 s of reconnects | A one-core leader missed heartbeats for a second, so a proposal failed and the scheduler restarted within its term | A proposal waits while the term lasts |
| 64 machines, rail | The leader sent 9 to 17 MB/s | Our own `wait --solution`, which downloads every improvement | The driver fetches the solution once |
| 62 machines, 9,920 processes | None: 95% busy after 5.5 s, with 0.9 cores at the leader | | |

### Releases on a real tree

In the emulated tree the 16 best nodes of a frontier hold most of its work. In a real one, best-first search has
consumed the large nodes by the middle of the proof, and a donor holds 2,000 nodes of a few milliseconds. Worse, the
receiver of the best bounds is the next donor, so one small set is halved again and again. At 1,000 machines that
would have been 47,000 checkpoints a second. 16 machines, one run each:

| Release | Donor | 30x250_22: checkpoints, waiting | 10x500_12: checkpoints, waiting |
|---|---|---:|---:|
| 16 nodes | Best bound | about 13,000, 7.9% | not recorded, 3.9% |
| 64 nodes | Best bound | 1,988, 1.4% | 1,748, 1.3% |
| Half, up to 1,024 | Best bound | 1,315, 1.3% | 1,058, 1.1% |
| 64 nodes | Every second one by open nodes | 1,257, 0.8% | 884, 0.8% |
| **Half, up to 1,024** | **Every second one by open nodes** | **909, 0.7%** | **825, 0.5%** |

### Solo rates

The first seconds of a solve on one machine are a poor reference: they cover the widest nodes of the tree, and the
heuristics. The same machines run 1.6 to 1.8 times as many nodes a second in a complete small proof of the same model,
with a cutoff beyond the optimum. The rate of a long proof lies between the two, so the report has both, and the
shares of thread time and CPU time, which do not depend on the cost of a node.

## What broke on 1,000 machines

With one process per machine, nothing: five proofs and counts, with and without faults, gave the right answers. The
estimates were good, but the machines ran 900,000 nodes a second instead of the 750,000 of the rehearsals, and found the
optimum after 5 s, so 10x500_04 took 85 s instead of two minutes. 30x250_06 was added as the longer proof.

The node rate misses 95% of the solo rates by the two ends of the solve: 1.5 s of ramp-up and 6 s of ramp-down are 5.7% of
85 s. In the last seconds the leader handles 8,000 checkpoints a second, the most that its tunnel passed in any run.

### Ten processes on each machine

The proof took 199 s instead of 85 s. A rehearsal with 9,920 processes had looked healthy, but it stopped at a time limit
with a fifth of its tree done, and a count has no heuristics. Both causes appear only later in a proof.

| Seconds | What happened |
|---|---|
| 0 to 13 | A slow ramp-up: the root is solved with a tenth of a core. |
| 13 to 34 | Nearly all processes are busy, at 850 million nodes a second, but hold only 10 open nodes each. |
| 34 to 52 | Such frontiers give tiny releases. The leader saturates, and up to 60% of the processes starve. The node rate stays above 680 million, because their neighbours get the core. |
| 52 | Heartbeats are late for long enough, and another replica is elected. All processes are back after 7 s. |
| 52 to 199 | The starved processes now run heuristics, and the node rate falls to 65 million. |

The heuristics are those for finding a first solution. They run while a pool has no solution *vector*, even if it knows
an objective. On a core of its own that wastes only idle time. Why the pools had lost their vectors is not confirmed; the
switch to the settings of the race's winner restarts a pool with the objective alone.

Reproduced on 32 machines with 8 cores and 160 processes each, with 10x500_22 and its optimum as the start, so that no
pool has a vector. One run each:

| Variant | Seconds | Heuristics | Waiting | Checkpoints |
|---|---:|---:|---:|---:|
| 8 processes a machine, as the reference | 26.7 | 8% | 1.5% | 15,000 |
| As on the 1,000 machines | 74.3 | 45% | 9% | 1,144,000 |
| No idle-time heuristics with an objective but no vector | 37.3 | 4% | 37% | 517,000 |
| Frontiers of at least 128 nodes a thread, instead of 8 | 42.6 | 23% | 6% | 328,000 |
| Both | 40.7 | 21% | 9% | 212,000 |
| **128 nodes a worker; no first-solution or idle-time heuristics without a vector** | 34.3, 34.1 | 10%, 11% | 10% | 173,000, 161,000 |

In the row before, the first-solution heuristics probably still ran on the large share of the core search. Without a
start the last variant takes 38.6 s. The 1,000 machines were gone by then.

### The rail model

It reached 994 machines in 6 s, and the leader merged 7,000 of 413,000 offered moves without strain. But 1,022 cores end where
32 do: the neighbourhood search stalls near 10.34 million, and more attempts of the same kind do not move it.

The comparison with the kernel's figures found a defect that no figure of Shunter's shows. On 8-core workers the process
uses half of its cores, while it reports 94 to 97% busy. Sampled threads were parked on a lock without a timeout. From
the code, it is the lock of the working point: a reader holds it while it selects a neighbourhood, and each writer blocks all
new readers while it waits. No stack trace confirms that. The rehearsal had shown a sign of it, 73% against 86%, which I
put down to the tunnels.

Selecting and fusing on a copy of the point raised the CPU use from 57% to 72% on 32 cores, and from 48% to 68% on 256. So
that lock was a part of the cause. The rest has not been found.
