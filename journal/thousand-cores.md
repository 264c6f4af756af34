# Weekly models on 1,000 cores

## Questions

One machine holds at most four workers of 8 threads, which are one group. So these need many machines:

1. Do groups, parts of the columns and the overlapping root turn 125 workers into gap? Which stage is then the longest?
2. How soon do 1,000 cores reach the gap that 32 cores of the same machines have after 10 minutes, with the previous release and with this code?

## First run

[The benchmarks](../docs/benchmarks/full-size.md#1000-cores) have the figures, and `root-pipeline.md` the stages of the root. The run of this code on 32 cores is still missing.

- The leader is no longer a bottleneck. It relayed at most 55 KB, where it had relayed up to 2.4 GB.
- On `consist` and rail03 the schedule is good after 30 s, and the bound is the longest stage. The root had 3 or 4 of its worker's 8 threads, and on `consist` at most 106 threads separated.
- Heuristics still took 74 to 91% of the thread time, so the allocation by marginal gain does not yet work at this size.
- On `held_out_f` the schedule is the longest stage, and 19,637 task messages were dropped.
- The first schedule of `consist` came later than before: 18.7 s against 13.9 s on 32 cores.

## Second run: the question

Claims are now served in order, the root LP has its worker, and moves merge on their own threads. Do those three remove the symptoms above on 125 workers, and which stage is the longest then?

## Third run: the question

How much sooner do 1,000 cores reach the 10-minute gap of 32 cores of the same machines and the same code? What does the loss of the leader, a head and a fifth of the workers cost at the peak?
