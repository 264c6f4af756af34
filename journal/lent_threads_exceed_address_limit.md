# Lent threads exceed the address limit of the borrower (open)

**Found by** the cluster tester.

**How it showed.** Twelve workers of four threads each ran under `ulimit -v` of 768 MiB, as a batch system sets it for each task. On a rail model of 40,000 variables, one borrower after another
started the threads of all, and aborted in an allocation or failed to start a thread. Nine of the twelve had aborted after 16 s. With `--isolated`, all search.

**Promise.** docs/operations.md, Sizing: under `ulimit -v` or `ulimit -d`, a worker runs at most one thread for each 128 MiB. 0.3.0 promised nothing under these limits, and fails too.

**Cause.** `limit_thread_count` applies only to the worker's own threads. `Lending::grant_resources` caps the sum of the memory limits, but not that of the threads, each of which has a stack of 16 MiB.

**Test.** The test of this name.
