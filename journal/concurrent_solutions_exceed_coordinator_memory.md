# The solutions of four concurrent jobs end a small coordinator (open)

**Found by** the tester of the last service fixes, in a test of the transfer budget.

**How it showed.** A coordinator under `ulimit -d` of 512 MiB admits four models of 67 MB each. Four workers start them, and after their first solutions it exits with
"memory allocation of 67325336 bytes failed", in `expand_blob` under `load_problem`. No request other than a status is active, and a cutoff, which excludes trivial solutions, does not help.

With uploads at 8 MB/s, 7 of 7 runs failed, and 2 of 2 before the transfer budget was split. Without a rate limit, 5 of 11 failed. One worker, or 1024 MiB, passed.
Version 0.3.0 already ends during the submits.

**Promise.** A coordinator refuses what [exceeds its memory](../docs/operations.md#sizing), instead of exiting.

**Cause.** From the backtrace and the code: the cache in `problem_cache.rs` holds one such problem, so the jobs evict each other. `load_problem` then decodes two at a time,
each from a stored blob of 35 MB, beside the cached one and those that `build_incumbent` still verifies. `MAX_DECODING_COUNT` limits their number, but no budget limits their bytes.

**Test.** The test of this name, which is expected to fail.
