# A thread that does not fit `ulimit -v` still aborts a worker, or fails its job

**Found by** the tester of the solver fixes, with address limits from 270 to 350 MB on a worker with two threads and a rail model of 100,000 variables.

**How it showed.** In 3 of 20 runs the worker ended with SIGABRT: "failed to allocate an alternative stack". In 9 others it panicked with "failed to spawn a search thread", most of them about five times a second,
without a restart. In longer runs such a job failed with "the search failed repeatedly on every worker", which names no memory limit. Once, a following job of two variables had not ended after 6 s; that did not repeat.

**Promise.** docs/operations/operations.md: a worker whose allocation fails under `ulimit` restarts itself, and then continues with fewer threads or reports a shortage. Version 0.3.0 has the panics too, so
[the fix](large_model_aborts_under_address_limit.md) is incomplete.

**Cause.** The standard library maps a thread's stack and its signal stack without the allocator. `SearchPool` (crates/solver/search/src/search_pool.rs) panics if the first fails, which counts as a failure
of the search. If the second fails, the new thread aborts, and `handle_abort` (crates/cli/src/out_of_memory.rs) restarts only after a failure that the allocator has recorded.

**Fix.** Both failures pass through the panic hook, as does that of any other thread. The hook tries to map 32 MiB, and without room for that it treats the panic as a failed allocation:
a worker restarts, and a local command exits with the error that names `ulimit`. A coordinator keeps its own handling of panics.

**Rejected.** An error path at each of about ten thread starts, which cannot cover the signal stack, and matching the texts of the standard library.

**Cost.** Within 32 MiB of the limit, a panic with another cause is reported as a lack of memory.

**Test.** `test_thread_start_fails_under_address_limit`. It tries five limits, because timing decides which mapping fails first.
