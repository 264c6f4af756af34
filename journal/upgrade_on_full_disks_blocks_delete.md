# After an upgrade on full disks, an active job cannot be read, cancelled or deleted (open)

**Found by** the second operator tester.

**How it showed.** Three replicas of 0.3.0 with full disks were started with this version. They had a running job with `--relax-rows` and a plan.
`jobs`, `status JOB`, `cancel JOB` and `delete JOB` all failed with "the disks of the coordinators are full; free space on them, or remove jobs with `shunter delete`".
Other jobs can be deleted, but no command lists them. The cluster version has risen by then, so 0.3.0 refuses the directories.

**Promise.** R27: `delete` frees the space. With 0.3.0, all four commands work on those disks.

**Cause.** Each read of a job first commits its upgrade. For an active job that restarts, `prepare_restart` stores its plans as starts, and `put_blob` refuses that while the cluster is out of space.
`check_converted_jobs` repeats that job, so it reaches no other.

**Test.** `test_upgrade_on_full_disks_blocks_delete`, which is expected to fail.
