# Hundreds of workers on one machine starved the coordinators

**Found by** a tester of scale. With `up --workers 2000 --threads 1` on 32 cores, a 5 x 500 knapsack took 17 to 19 s instead of 0.8 s with 0.2.0, and over half of the workers lost the leader.

**Causes**, from profiles of 100 and 400 workers on 5 cores.

- Each process ran the first passes of the [core search](../decisions/dense-core-search.md) before its first leaf, and again whenever it was idle. Those passes are the same in all processes, and took about 0.25 s in each.
- Each worker, also an idle one, measured its memory eight times a second through `sysinfo`, which reads `/proc/stat` and several files of the process, and through `memory.stat` of each cgroup.

**Fix.** Only the holders of the root leaf, at most 32 racers, run those passes at once. Any other process runs the core search after 0.2 s of its own search.
A measurement reads `statm` and `meminfo`, and `memory.stat` only under a limit. It stops after 5 s without a job.

| 300 workers on 5 shared cores, debug builds, one run each | Job | Processor time | Cores while idle |
|---|---|---|---|
| Before | Over 25 s | 120 s | 1.5 |
| Cheaper measurements; no passes before the first leaf | 22 s | 103 s | 0.5 |
| **No passes before 0.2 s of search either** | 4.5 s | 22 s | 0.5 |

The second row failed because most workers get one small leaf, and were then idle.

**Wrong guess.** It is no plain regression. The reported instance was not kept, and on this one 0.2.0 needs 22 s with 400 workers. Probably its job had ended before most workers began.

**What remains.** Each process of a general model still solves its own root, so a machine with far more threads than cores is slow by that factor.

**Cost.** A resumed job, whose root leaf is closed, begins without those passes.

**Tests.** `only_the_process_with_the_root_leaf_runs_the_first_passes` and `test_idle_worker_keeps_measuring_its_memory`.
