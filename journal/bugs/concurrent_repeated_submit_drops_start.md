# A repeated submit that overlapped the first one dropped its start

**Found by** the history tester.

**How it showed.** Two submits with one request id ran concurrently, and both exited with 0. The `--start` of the second was lost without a warning, and its `--replace` had no effect.

**Cause.** A submit looks its request id up before the preparation. If the other submit commits meanwhile, the ledger compares only the models and returns that job.

**Fix.** After its commit, every submit compares the job with its own request. Another `--start-job` or an added `--replace` is a `conflict`, and a start file that the job
lacks is committed before the reply. A retry repeats that comparison, so a failover between the two commits loses nothing (from the code, not tested). The ledger is unchanged.

**Test.** `test_concurrent_repeated_submit_drops_start.py`.

**Cost.** Such a submit takes a second commit.
