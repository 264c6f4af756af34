# Weekly models on 1,000 cores

## Questions

One machine holds at most four workers of 8 threads, which are one group. So these need many machines:

1. Do groups, parts of the columns and the overlapping root turn 125 workers into gap? Which stage is then the longest?
2. How soon do 1,000 cores reach the gap that 32 cores of the same machines have after 10 minutes, with the previous release and with this code?

## First run

Commit `14d0dfcf` had these gaps after 72 s: `consist` 4.69%, rail03 2.37%, `held_out_e` 12.38% and `held_out_f` 8.00%. `root-pipeline.md` has the stages of the root.

- The leader is no longer a bottleneck. It relayed at most 55 KB, where it had relayed up to 2.4 GB.
- On `consist` and rail03 the schedule is good after 30 s, and the bound is the longest stage. The root had 3 or 4 of its worker's 8 threads, and on `consist` at most 106 threads separated.
- Heuristics still took 74 to 91% of the thread time, so the allocation by marginal gain does not yet work at this size.
- On `held_out_f` the schedule is the longest stage, and 19,637 task messages were dropped.
- The first schedule of `consist` came later than before: 18.7 s against 13.9 s on 32 cores.

## Second run

**Question.** Claims are now served in order, the root LP has its worker, and moves merge on their own threads. Do those three remove the symptoms above, and which stage is the longest then?

Commit `649badcc`, 65 s each, gaps at 30 and 60 s: `consist` 12.2 and 2.89%; rail03 1.63 and 1.10%; `refueling` 9.99 and 6.46%; `held_out_f` 12.2 and 10.4%. No message was dropped.
The symptoms were gone. Message passing now held 75% of every worker on `refueling`, so later only 18 of 125 workers dive. The logs of `held_out_f` were read after this run. They showed the same
claim, and a challenger that stayed ahead without being adopted; both were then looked for in the logs of the other models. So that formulation is no longer entirely unseen.

## Third run

**Question.** How much sooner do 1,000 cores reach the 10-minute gap of 32 cores of the same machines and the same code? What does the loss of the leader, a head and a fifth of the workers cost at the peak?

[The benchmarks](../../docs/benchmarks/full-size.md#32-and-1000-cores) have the figures. Most of the gain since the first run is in the algorithms, and 32 cores have it too.

| Model | The longest stage on 1,000 cores |
|---|---|
| `consist` | The first dive of message passing, which ends after 28 s on any number of machines. Then the rounds of the bound, whose LP has one machine |
| rail03 | The bound. The optimal schedule is there after 50 s, and the tree has no node at 100 s |
| `held_out_e` | The schedule |
| `held_out_f` | One jump of the schedule from 14% to 8%, between 75 and 90 s on both sizes. It is a serial stage or a timer, and is not diagnosed |
| `refueling` | The schedule. On 32 cores it falls by 8% in one step at 55 s, probably from a dive. On 1,000 no such step came in 65 s |

**Wrong guess:** that fewer diving workers lose nothing, because equal dives saturate. `refueling` had 6.46% at 60 s when all workers dived, and 7.92% with 18. Other changes lie between those runs, and each is a single run.
The logs later showed that only two workers had threads for their dives ([dedicated-divers.md](dedicated-divers.md)).

## Fourth run

**Question.** The logs of the third run showed that the policy and the sources chose different workers for the dives, so that most dives had one thread. With dedicated divers, how soon do 1,000 cores
reach a good schedule, also on formulations without vehicle stocks?

Commit `0942e1cb`, 62 s each. Gaps in percent:

| Model | 20 s | 30 s | 40 s | 60 s | The longest stage |
|---|---:|---:|---:|---:|---|
| `refueling` | 17.2 | 11.1 | 7.66 | 6.21 | The first good dive, which ends after 40 s. 32 cores had needed 600 s for the last figure |
| `held_out_c`, now used for tuning | 15.7 | 9.31 | 3.22 | 2.38 | The same |
| `districts` | 14.9 | 5.17 | 1.23 | 0.86 | The same |
| `consist` | 3.86 | 3.09 | 2.75 | 2.38 | The first dive ends after 15 s instead of 28. Then both sides move slowly, and the last figure is as before |
| bab6 | 0.33 | 0.03 | 0.03 | 0.03 | The tree: 284,000 nodes raise the bound by 6 of the last 80 units. Heuristics keep 42% of the threads after the optimum is found |

## Fifth run

**Questions.** On the final code, how much sooner do 1,000 cores reach the 10-minute gap of 32, also on the two formulations that are still held out? Does the tree prove bab6? Do a count and a
full-size job with a known optimum stay right when a tenth of 125 machines lose power, another tenth is cut off, and the leader dies?

Commit `85bda4a8`; [the benchmarks](../../docs/benchmarks/full-size.md#32-and-1000-cores) have the figures, and [the fault checks](../../docs/benchmarks/fault-checks.md) the two runs with faults, which had no violation.
bab6 was not tried again, because its curve on 8 threads predicted no proof (`class-cuts.md`). The speedups rose from 0.8 to 6.5 to between 1.6 and 10.9. **Part of that is a loss on 32 cores**, against the third run:

| Gap at 600 s, 32 cores | `consist` | rail03 | `held_out_e` | `held_out_f` | `refueling` |
|---|---:|---:|---:|---:|---:|
| `05fb7e21` | 1.77 | 0.80 | 10.5 | 4.04 | 6.21 |
| `85bda4a8` | 1.84 | 0.79 | 11.2 | 6.18 | 6.30 |

These are single runs on other machines, so only the change of `held_out_f` is clearly more than noise. Its jump now comes at 160 s and ends at 6.9%, and on 1,000 cores none came in 100 s.

**Wrong guess:** that `held_out_c` could stand in for `held_out_f`, because both curves had a late jump. An earlier and cheaper careful dive took `held_out_c` to 2.4% in 60 s on 1,000 cores, and did not help `held_out_f`.
The cause is not diagnosed. The first suspect is the quality of that dive, which now starts from fewer cuts and holds settled columns fixed.
