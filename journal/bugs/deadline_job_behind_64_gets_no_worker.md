# A job with a deadline got no worker behind 64 others

**Found by** the history tester.

**How it showed.** With 2 workers and 64 queued jobs, a one-variable job with a deadline ended as `time_limit` without running.

**Cause.** The limit of 64 jobs with workers was applied to the jobs that the allocation saw, also to those that got nothing.

**Fix.** The allocation sees the first 64 jobs and the first 64 with a deadline, and applies the limit to the jobs that get a worker, in the order of their claims.

**Other options.** Selecting the jobs with a deadline first would let 64 of them displace the jobs of a higher priority.

**Test.** `test_deadline_job_behind_64_gets_no_worker.py`.

**Cost.** Each allocation reads the whole queue.
