# A memory shortage passed to another job after a restore

**Found by** the recovery tester.

**How it showed.** A worker refused a small job that reused the id of a job above its `--memory-limit`. The job ended as `time_limit`.

**Cause.** The worker identified the job of a shortage by its id, which a restore issues again.

**Fix.** The worker also keeps the `job_hash`. For another job with that id, it forgets the shortage and the reduced thread count.
It then registers again if it had reported a shortage.

The test then failed in 3 of 36 runs on loaded cores. If the new job existed before the worker rejoined, the leader kept the shortage of that first
registration for the process, and failed the job. A worker now drops its shortage before it registers in another history, and the test also forces that order.

**Test.** `test_memory_shortage_blocks_other_job_after_restore`.
