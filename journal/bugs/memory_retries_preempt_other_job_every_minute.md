# A job that waited for memory preempted the next job every minute

**Found by** the stress tester. An LP of 110 s began anew eight times in 480 s, because its worker retried an earlier job that did not fit.

**Cause.** Once a worker has another job, the leader schedules its retry, and did so after a constant 60 s. It also kept the shortage while the worker searched that job again, so the job's clock stood still.

**Fix.** The leader's delay doubles for each job and worker. A load report or checkpoint of the run ends the shortage.

**Rejected.** The worker's limit of 16 minutes: a job with a longer root would still never end. No preemption at all: an urgent job with one passing excess would wait for a job of days.

**Test.** `retries_of_a_job_without_memory_preempt_the_next_job_at_doubling_intervals` and `shortage_ends_when_its_worker_searches`, in simulated time.
**Cost.** After many failed retries, the next one can take as long as all before it. A new worker, a restart or the end of the other job retries at once.
