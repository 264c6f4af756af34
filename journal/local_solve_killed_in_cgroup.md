# Open: the kernel kills a solve in a cgroup in which one thread fits

**Found by** the operator tester.

**How it showed.** `rail` with 20,000 variables on 3 threads was killed in a cgroup of 185 MiB. Workers of `up` that shared a cgroup were killed too.

**Causes.**
- The controller estimates a thread's memory from the model, and otherwise only reacts. Here 3 threads peak at 391 MiB without a limit, and one at 136 MiB.
  The process stays near its limit after threads are parked, so the next task takes it above.
- Each worker takes the whole limit of its cgroup for its own. It subtracts the other processes only from the machine's memory.

**Failed attempts.** These are the peaks of a worker's resident memory in single runs of 30 s.

| Variant | 3 threads, 185 MiB | 8 threads, 400 MiB |
|---|---:|---:|
| Unchanged | 208, 192 | 395 |
| The default limit treated as a stated one, with the allocator's collection | 208, 201 | 389 |
| Two threads' estimates in reserve, and a measurement every 0.1 s instead of 0.5 s | 188 | 410 |

The last one stayed 5 to 18 MiB below five limits from 200 to 300 MiB, but it only moves the margin, and was not kept. A fix needs each task to reserve
its memory before it starts. Nothing was tried for the shared cgroup.

**Test.** `test_local_solve_killed_in_cgroup`, expected to fail. It reads the peak of a worker, and needs no cgroup.
The mark is not strict, because the peak depends on timing: 219 to 229 MiB in six runs of 45 s. A peak above 300 MiB fails the test, as it does for a worker without a limit.
