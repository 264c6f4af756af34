# Lent threads exceeded the address limit of the borrower

**Found by** the cluster tester.

**How it showed.** Twelve workers of four threads each ran under `ulimit -v` of 768 MiB, as a batch system sets it for each task. On a rail model of 40,000 variables, one borrower after another
started the threads of all, and aborted in an allocation or failed to start a thread. Nine of the twelve had aborted after 16 s. With `--isolated`, all search.

**Promise.** docs/operations/sizing.md: under `ulimit -v` or `ulimit -d`, a worker runs at most one thread for each 128 MiB. 0.3.0 promised nothing under these limits, and fails too.

**Cause.** `limit_thread_count` applies only to the worker's own threads. `Lending::grant_resources` caps the sum of the memory limits, but not that of the threads, each of which has a stack of 16 MiB.

**Fix.** A borrower accepts only the offers whose threads fit into its address space. The other workers search alone, and count toward a restart only as far as they would fit.

**Rejected.** A cap on the sum alone would leave the threads beyond it idle.

**Cost.** None without such a limit.

**Tests.** The test of this name, and `process_beyond_the_thread_limit_searches_alone`.
