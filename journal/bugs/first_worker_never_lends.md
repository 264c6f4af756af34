# The first one-thread worker of a run never lent or borrowed

**Found by** the test suite on a loaded machine: `test_borrower_keeps_cores_of_lenders` waited 120 s for a borrower.

**Cause.** The leader marks a run as reproducible for a worker that has the cluster's only thread, and such a worker took no part in lending. The restart for a late process disconnects all workers, so the first one to return got that mark. Both then searched alone until the run ended.

**Fix.** Such a worker takes part. It keeps the mark only while it has borrowed no thread.

**Test.** `test_first_worker_of_a_run_joins_a_later_one`. **Cost.** The search of a large model on a cluster's only thread starts up to 0.1 s later.
