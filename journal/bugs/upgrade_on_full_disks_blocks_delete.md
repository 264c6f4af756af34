# After an upgrade on full disks, an active job cannot be read, cancelled or deleted

**Found by** the second operator tester.

**How it showed.** Three replicas of 0.3.0 with full disks were started with this version. They had a running job with `--relax-rows` and a plan.
`jobs`, `status JOB`, `cancel JOB` and `delete JOB` all failed with "the disks of the coordinators are full; free space on them, or remove jobs with `shunter delete`".
Other jobs can be deleted, but no command lists them. The cluster version has risen by then, so 0.3.0 refuses the directories.

**Promise.** R27: `delete` frees the space. With 0.3.0, all four commands work on those disks.

**Cause.** Each read of a job first commits its upgrade. For an active job that restarts, `prepare_restart` stores its plans as starts, and `put_blob` refuses that while the cluster is out of space.
`check_converted_jobs` repeats that job, so it reaches no other.

**Fix.** A restart that fails is postponed. The job is then read as active and without its bound and count, as `recover` shows it, and the other jobs are checked first.
A cancelled job is retired, which stores nothing. Otherwise the leader restarts it once the disks have space. Until then `update`, `resume` and a repeated submit report the full disks.

**Rejected.** Storing the starts in the reserve: large or many jobs would use it up. Retiring the job: a read would cancel it.

**Cost.** None. **Test.** The test of this name, with a deletion and with freed space.
