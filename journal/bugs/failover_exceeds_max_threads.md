# After a failover, a job has more threads than `--max-threads` for a second

**Found by** the second history tester, as a lead.

**How it showed.** With three workers of one thread and `--max-threads 1`, `assigned_thread_count` was 2 for 1.0 s after one of four leader kills.

**Cause.** An idle worker registered first, and got the job. The job's own worker then registered and kept it. A new leader preempts nobody for a second.

**Fix.** During that second, no idle worker gets a job that has a thread limit. Preempting at once was rejected: the limit would still be exceeded, and the worker with the loaded model could be the one to leave.

**Cost.** If such a job loses its workers together with the leader, it gets others a second later.

After an `update` that lowers the limit, the count was also higher for 0.2 s. That is the commit of the workers that leave, which docs/user/cli.md now states.

**Test.** `new_leader_keeps_the_thread_limit_while_workers_return` in the scheduler's scripts.
