# Many workers hid that presolve fits into none of them

**Found by** the recovery tester. With 24 workers under `--memory-limit 100MiB`, a job of 250,000 variables used up its 45 s and ended as
`time_limit` without a cause. A gap in [the enforcement of that limit](memory_limit_below_minimum_gives_no_error.md).

**Cause.** The job fails once all workers have a shortage at the same time. They tried presolve one after another, and the first shortages
expired after 30 s, before the last worker had tried.

**Fix.** Until a job without a bound or a node is presolved, the leader keeps each process's shortage across its retries. Each shortage also adds
a concurrent attempt, up to 16. A worker that has not tried is never assumed to lack memory.

**Limit.** The attempts count as running time, so a time limit that is shorter than all of them together still ends the job as `time_limit`.
A new leader knows only the shortages that have not expired.

**Tests.** The test of this name, and `job_fails_although_the_shortages_of_many_workers_expire`.

**Cost.** After shortages, up to 16 more workers presolve at once. Not measured.
