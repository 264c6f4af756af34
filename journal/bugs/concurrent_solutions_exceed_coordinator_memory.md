# The solutions of four concurrent jobs end a small coordinator

**Found by** the tester of the last service fixes, in a test of the transfer budget.

**How it showed.** A coordinator under `ulimit -d` of 512 MiB admits four models of 67 MB each. Four workers start them, and after their first solutions it exits with
"memory allocation of 67325336 bytes failed", in `expand_blob` under `load_problem`. No request other than a status is active, and a cutoff, which excludes trivial solutions, does not help.

With uploads at 8 MB/s, 7 of 7 runs failed, and 2 of 2 before the transfer budget was split. Without a rate limit, 5 of 11 failed. One worker, or 1024 MiB, passed.
Version 0.3.0 already ends during the submits.

**Promise.** A coordinator refuses what [exceeds its memory](../../docs/operations/sizing.md), instead of exiting.

**Cause.** From the backtrace and the code: the cache in `problem_cache.rs` holds one such problem, so the jobs evict each other. `load_problem` then decodes two at a time,
each from a stored blob of 35 MB, beside the cached one and those that `build_incumbent` still verifies. `MAX_DECODING_COUNT` limits their number, but no budget limits their bytes.

[Free arenas](submits_beside_duals_abort_coordinator.md) took the rest of the limit.

**Fix.** Each use of a problem first takes its stored and its expanded size from a budget, which is a quarter of the coordinator's memory, and a larger problem takes all of it. The callers wait in order.
The cache evicts before it decodes instead of afterwards, and so does the cache of the API's models. No holder of a permit waits for another one, for a lock of a job or for a commit.

**Rejected.** The budget of the requests: a slow upload holds it for as long as its client likes, and a submit verifies its start while it holds it, so solutions would starve or deadlock.

**Wrong guess.** That the test needs this budget. The other allocator alone passes it, with a peak of 303 MiB of data, and the budget lowers that to 289 (one run each). The budget is what bounds the peak, so it has a test of its own.

**Cost.** On a small coordinator, the solutions of large models are verified one at a time, and can wait for the 5 s of a trivial solution's completion.

**Tests.** The test of this name, and `concurrent_verifications_hold_one_problem`.
