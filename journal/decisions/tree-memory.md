# The tree of a large model waits for its memory

**Problem.** `test_local_solve_killed_in_cgroup` failed in one of two runs, with 186 MiB under a limit of 185. The worker had already fallen back to one thread. After its simplex root, the cuts, the
heuristics and the first nodes add 50 to 70 MiB to a model of 128,000 nonzeros. The test had passed while that stage began after its 45 s. In a cgroup, the kernel would kill the worker.

Peaks of a debug build, with 12 to 24 runs at once:

| Option | Peak, MiB |
|---|---|
| Before, 40 s | 165 to 188 |
| No optional kinds of tasks; the allocator purges at once, or uses no huge pages | Up to 207, 199 and 186 |
| No cut rounds while memory is low | 172 to 249, since the later stages begin sooner |
| The root waits before its cuts until 600 bytes a nonzero are free (chosen), 55 s | 160 to 178 |

**Wrong guess:** that the new kinds of tasks had taken the memory. Without them the peak was higher, because the tree had the whole thread.

The waiting root still takes the tree's share of the time. The worker's log and the job's say that it waits. A worker that never has the memory never proves optimality by its tree.
