# The peaks of independent budgets end a small coordinator

**Found by** the developer of [the allocator's fix](submits_beside_duals_abort_coordinator.md), in a load test of it.

**How it showed.** Under `ulimit -d` of 352 MiB, a coordinator ran four jobs near its size limit, while three clients sent submits, `duals` and reports. It exited with "memory allocation of 24058664 bytes failed" in 1 of 4 runs.

**Promise.** O23.

**Cause.** A request, a verification, two transfers and the latest entry of each cache can each hold a model. With about 60 MiB of stacks, their sum exceeds twice the counted memory for a moment.
With 32 emulated cores, the stacks of the parallel steps added another 50 to 100 MiB, since only a worker limited those threads.

**Fix.** An allocation that fails in a coordinator waits 3 s for free memory, as in a worker, and the coordinator empties its caches meanwhile. Its parallel steps have one thread for each 128 MiB of the limit.

**Tried.** The wait alone passed 3 of 3 runs under 352 MiB, and 2 of 3 under 256. With the caches emptied, 6 of 6 runs passed under 256 MiB, and 3 of 3 under `ulimit -v` of 400.

**Cost.** A waiting thread delays what needs it, and a large submit is read with fewer threads under a limit below 2 GiB.

**Limits.** zstd and the stacks of threads bypass the allocator. In one run under 256 MiB, the compression of one submit panicked for that reason, and the coordinator continued.

**Tests.** The two in the file of this name.
