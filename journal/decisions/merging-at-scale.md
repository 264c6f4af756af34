# Merging on 1,000 cores, and what the surplus threads gain

## Problem

On 1,000 cores the combiner went up to 18.8 s without a merge. It merged only between tasks of `Improve`, and a task that repaired a plan returned
before that. One job dropped 19,637 task messages. The log gave a loss of 84 to 99.6%, but counted each resent move again.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who merges | Three background threads: moves, submission, population | A reserved pool thread: its attempts and repairs still delay the merge. One background thread: a fusion or a completion takes up to a second |
| One process | Between its tasks, as before | Background threads: a job on one thread would not be reproducible |
| Backpressure | A limit on the entries that are sent and still apply | Acknowledgements: the next point already tells which moves are done |
| Challengers | Changes every 40 ms, like the incumbent | Whole points every 0.6 s: each round of dependent moves waits for one |
| Credit | The gain at the combiner | The gain in the sender's process, which rewards repeats |
| Herds on untried sizes | One attempt of each in a process | |
| Merging in the heads | Not built | The combiner was busy for under 0.4 s in most intervals of 2 s, and saturated only in the first seconds of a job. A further hop adds latency |
| A rejected submission | Waits for its completion, and keeps the moves since | Returning to the incumbent at once: the verifier also rejects a point whose LP takes over 1 s |

The gain of these was not measured separately. With 6 x 8 emulated threads on 20,000 variables, all together gave 9.61% against 9.89% on `consist` after 3 s, and 8.29% against 8.51%
on `refueling`, which is within the noise of single runs. That emulation never had the pauses.

## On 1,000 cores

Commit `649badcc`, one run of about a minute each. No task message was dropped. *Lost* is the share of the gain of all attempts that the combiner did not merge.

| | `consist` | rail03 | `refueling` |
|---|---:|---:|---:|
| Longest pause | 0.23 s | 0.04 s | 0.70 s |
| Lost in the whole job | 87% | 89% | 99% |
| Mean threads on the incumbent | 174 | 366 | 161 |

**The goal of 10% is missed, and the honest figure is no lower than the old one.** The first seconds after a poor schedule dominate it, when every attempt finds a large gain and
many overlap. In the last 10 s of `refueling` it was 37%. Large moves lose most: regions of message passing often kept under a third of their gain. Long attempts also returned gains on a
schedule that a dive had replaced, so an attempt now ends once half of its gap is closed. That rule, and the own dives as donors, came after this run and are unmeasured.

A challenger that was ahead was adopted within 2 s. Fusion takes its better parts first, which gave `consist` 7,500 from a lead of 2,500.

## The speedup is limited by depth

`outsourcing` with 50,000 variables, where 128 threads are as dense as 1,000 at full size. Emulated with the clock of [column-ownership.md](column-ownership.md), one run each.

| Threads | Gap over time | Lost |
|---|---|---:|
| 1 x 4 | 3.17% at 15 s, 2.91% at 30 s, 2.34% at 120 s | 8% |
| 16 x 8 | 3.47% at 1 s, 3.11% at 2 s, 2.90% at 4 s | 65% in the first 2 s |

So 32 times the threads are about 8 times as fast. After 1.5 s, conflicts explain only a factor of about 1.5. My reading of the rest: small neighbourhoods are soon exhausted,
and new ones open only after a large move, which takes 0.2 to 2 s on any number of cores. A lower loss would mean idle threads, not a better schedule.

## What did not help

One thread and 50,000 variables.

| Change | Result |
|---|---|
| A third of the exploration, and no extra factor for untried dives | Six formulations at 40 s: a mean of 2.25% against 2.26%, and 2.33% for another seed without it |
| No exploration of an attempt that could not beat the mean rate by closing 10% of the gap of its region | From last week's plan, at 24 s: 4.56, 5.02 and 5.14% against 4.13, 4.14 and 4.44%. The dives that it omits are what removes vehicles |
| The same with 3% and a shorter memory | 3.93, 4.03 and 5.42% |
| Faster sub-MIPs | Not attempted. The profile is still flat: 7 to 9% selection, 13% simplex, about 10% presolve and 2% building the subproblem. The first-order kernel of the dives is the largest function, with 14 to 18% |

The start decides more than the search. `outsourcing` from a dive of 4,448,000 reached 4,213,000 in 30 s, from one of 4,170,000 it reached 4,101,000 in 90 s, and a job with
message passing had 4,064,000. From such points, 100 s gained only 0.14 to 0.3% on `consist`, `hiring` and `outsourcing`, and 1.9% on `refueling`.

## Bad runs

One run of version 0.2.0 on three workers had 12.7% on `consist` after 500 s. **Its cause is not established,** and it was not repeated at full size. Two causes of stalls were found in the present code:

- The repair of a plan took the first thread of `Improve`, also while it was far behind. In one run on four threads, no neighbourhood of the incumbent was searched for 25 s. It now has a share of the time.
- The claims of the dives left `Improve` 0.1 s of 100 core-seconds on four threads. The policy now keeps a share for it.

With both changes and message passing, `consist` with 50,000 variables on three workers of two threads has 2.17, 2.23, 2.32, 2.34 and 2.48% after 50 s with five seeds.

## Last week's plan

`generate rail --variables 50000 --week 1` on 8 threads of a loaded machine, from a plan with a gap of 3.46%.

| | Gap at about 11 s | 22 s |
|---|---:|---:|
| No start | 4.59% | 3.99% |
| With the start, half of the time on its repair | 4.43% | 3.95% |
| An eighth, two seeds | 4.82% (at 9.6 s), 4.66% | 3.82, 3.95% |

**The goal of a third of the time is missed.** The new week lacks 110 of the plan's variables, and 771 rows are violated. Chains repair that in under a second, at a cost of 8%. From there
the search needs 24 core-seconds to reach 4.2%, while message passing gives a schedule with 5% after about 10 s without using the start. The repair by sub-MIPs did not finish its 637 rows in 25 s.
Untried: repair only the locomotives, solve each day's crews again by belief propagation, and run no fresh dive meanwhile.

## The processes did not have the combiner's point

A process rebuilt that point from the latest incumbent and the updates since. But an incumbent lies between two updates, so a column that changed and changed back within one update kept
the incumbent's value. The verifier also changes continuous values. The result was then infeasible, and the process went back to the incumbent, which is a commit older.
The symptom in a trace: an attempt that found 4,000 gained 216,000 when it was rebased, so the process's point had become worse than the attempt's start.

Updates are now numbered and applied to an exact copy, and a gap leads to a request for the whole point. Also, 60% of all regions started at one of the few used penalty columns, whoever owned them.

10 x 8 emulated threads, 50,000 variables, 1.6 s, one run each, before and after both changes:

| Start | Lost gain | Gap |
|---|---:|---:|
| `held_out_c`, 19.8% | 87%; 76% | 11.0%; 10.8% |
| `refueling`, 14.9% | 76%; 59% | 12.0%; 12.0% |
| `held_out_d`, 3.2% | 81%; 55% | 2.46%; 2.50% |

**Half as much is found twice, and the gap is the same.** So the repeats are a symptom: the descent is limited by the latency of dependent moves, and the repeats use threads that have nothing else to find.
One process of 80 threads, without any latency, still loses 70% on `held_out_c`, and reaches a gap 2 to 3 times sooner than ten processes.

| Also tried on `held_out_c` | Gap at 1.2 s |
|---|---:|
| Moves merged by decreasing gain, and sent again after 1.5 s (kept) | 11.6% |
| In their order of arrival, so that a move follows the one that it depends on | 11.8% |
| Each of the two with a resend after 0.08 s. Hardly a move was sent again, so this is the noise | 11.3%; 11.2% |

Disjoint regions for large moves were not built. Regions of message passing found 4 to 13 times what was merged on 1,000 cores, but mostly on a schedule that a whole dive then replaced.
After that dive, `consist` lost 30 to 50% of its gain in most periods of 10 s. What would shorten the descent is a region dive on all threads of a worker.

## The combiner collapsed under its window

Commit `0942e1cb` on 1,000 cores had the exact copies, and no process requested a whole point. In whole jobs it still lost 93% (`refueling`), 99% (`held_out_c`, `districts`) and 85% (`consist`).
From 10 s after the last jump of the objective on, it lost 2 to 72%.

During the descent of `held_out_c`, the combiner was busy all the time, one exchange took 0.4 s, and 730 threads gained 50,000 a second. A challenger with a fraction of those threads was ahead again and again for 25 s.
48 emulated threads gain 400,000 a second from a similar point of another seed. The processes could have a million entries in transit, but an exchange merges 100,000. The sender of a skipped move waits 1.5 s, and so does each move that depends on it.

The window is now 49,152 entries. With 90 x 4 emulated threads at full size, 1.3 s gained 730,000 instead of 528,000, in one run each. That is still little more than 48 threads gain, and it is **not measured on a cluster**.

**Wrong guess** in the design above: that the combiner is saturated only in the first seconds. It is saturated during every descent of a model with continuous times. Untried: merging in the heads, and fewer processes on the incumbent meanwhile.
