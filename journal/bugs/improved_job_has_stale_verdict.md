# After the rise of the cluster version, a read waited for each job that had improved

**Found by** a reader of `prepare_verdicts`, as a lead. Its fixer reproduced it in a test of the service, and not on a cluster.

**How it showed.** A running job gets a better plan between its verdict and the rise. Its status then waits for the lock of the checks, and `jobs` for each such job in turn: [0.4 s for a full-size one](upgrade_delays_job_list.md).
No result was wrong, because `find_verdict` ignores a verdict with another key.

**Cause.** The leader judged a job again only when it had stopped.

**Fix.** It also does so when the plan or the presolved model of an active job has changed. Only a job that improves during the last scan still waits.

**Cost.** While the cluster has nodes of 0.3.0, the leader reads the model of each improving job again, with a pause of 1 s between two scans.

**Test.** `no_status_waits_for_the_check_of_an_improved_job`.
