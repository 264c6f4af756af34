# Loading and presolve exceed a stated `--memory-limit` (open)

**Found by** the developer of [the limit's enforcement](memory_limit_below_minimum_gives_no_error.md). A worker with a limit of 60 MiB peaked at
264 MiB on a rail model of 200,000 variables.

**Cause.** The worker measures its memory, and leaves the job only after an excess of 1 or 5 s. Nothing refuses an allocation;
[the memory of a worker](worker-memory.md) says why. No further fix was tried.

**Test.** The test of this name, which is expected to fail. The mark is not strict, since the peak depends on timing.
