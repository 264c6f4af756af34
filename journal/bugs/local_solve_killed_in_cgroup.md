# The kernel killed a solve in a cgroup in which one thread fits

**Found by** the operator tester.

**How it showed.** `rail` with 20,000 variables on 3 threads was killed in a cgroup of 185 MiB. Workers of `up` that shared a cgroup were killed too.

**Causes.**
- The controller estimates a thread's memory from the model, and otherwise only reacts. Here 3 threads peak at 391 MiB without a limit, and one at 136 MiB.
  The process stays near its limit after threads are parked, so the next task takes it above.
- A job on several threads also runs the first-order root and other tasks, whose state no parking frees. With 2 of 3 threads parked from the start, the peak was 189 MiB.
- Each worker takes the whole limit of its cgroup for its own. It subtracts the other processes only from the machine's memory.

**Failed attempts.** These are the peaks of a worker's resident memory in single runs of 30 s.

| Variant | 3 threads, 185 MiB | 8 threads, 400 MiB |
|---|---:|---:|
| Unchanged | 208, 192 | 395 |
| The default limit treated as a stated one, with the allocator's collection | 208, 201 | 389 |
| Two threads' estimates in reserve, and a measurement every 0.1 s instead of 0.5 s | 188 | 410 |
| No delay before the allocator returns free pages, above half of the limit (runs of 40 s) | 212, 201 | |
| The same, and parked threads take no queued job | 189, 203 | |

**Fix.** Within 36 MB of any limit, the worker restarts its search from the last checkpoint with half of its threads. That reserve is at least 2% and at most
20% of the limit. Above half of the limit, the allocator keeps no free pages. The peaks were 155 and 162 MiB under 185, 174 under 200, 211 under 240, and
369 under 400 on 8 threads. The frontier and the parked threads now also follow what the worker's cgroup has left.

**Limits.** One allocation above the reserve can still reach the limit. Only the anonymous memory of the worker's own cgroup counts, and no restart follows
from it. That part has a unit test, and was not run in a real cgroup.

**Tests.** `test_local_solve_killed_in_cgroup`, which reads the peak of a worker and needs no cgroup, and two tests in `worker/src/memory.rs`.

**Cost.** A worker that comes so near its limit has fewer threads for the rest of the job, and repeats its root. The page faults above half of the limit
were not measured.
