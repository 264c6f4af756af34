# Loading and presolve exceeded a stated `--memory-limit`

**Found by** the developer of [the limit's enforcement](memory_limit_below_minimum_gives_no_error.md). A worker with a limit of 60 MiB peaked at
264 MiB on a rail model of 200,000 variables.

**Cause.** The worker measures its memory, and leaves the job only after an excess of 1 or 5 s. Nothing refuses an allocation;
[the memory of a worker](../decisions/worker-memory.md) says why. A stopped presolve still builds its result, which is its peak.

**Fix.** The worker compares the length of the model's blob with its limit before it reads the blob. It needs 20 MiB and 6 times that length, or 3 times if
the job is presolved. Otherwise it reports a shortage at once. That worker now peaks at 17 MiB.

**Limit.** The factor is an estimate. On 17 models with blobs of 4 to 72 MiB, and without free pages in the allocator, it was 2.8 to 5.1, and 8.1 for
buildingenergy. Such a model, or a search on one thread, can still exceed the limit until the measurement ends it.

Short peaks end nothing: `rail` with 100,000 variables kept running under 200 MiB, with peaks of up to 257 MiB.

**Failed attempt.** A search on one thread was measured up to every 10 ms, and left its job on entering the reserve below the limit. Four runs with limits
of 150 to 750 MiB then stayed within them for 60 s. But the test still peaked at 61 of 60 MiB, and a worker left `rail` with 5,000 variables under 150 MiB at a peak
of 131 MiB. So it was undone. A thread can allocate about 1 MB in a millisecond, so a margin that holds also refuses jobs that fit.

**Tests.** The test of this name. The rest has [its own fix](one_search_thread_exceeds_memory_limit.md).

**Cost.** A job whose presolve would just fit into a stated limit is refused.
