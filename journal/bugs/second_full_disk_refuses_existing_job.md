# When the disks filled a second time, a repeated submit was refused

**Found by** the storage tester, as a regression of [the stored result of a repeated submit](full_disks_refuse_submit_whose_job_exists.md).

**How it showed.** The followers' disks filled twice under one leader. A submit with the `request_id` of an existing job then got `no_quorum`.

**Cause.** A process took the snapshot for full disks only once. The second time, its log already exceeded the limit of 64 KiB.

**Fix.** It takes that snapshot each time the cluster runs out of space. As at the first time, a submit can be refused until the next check of the disks, every 0.5 s, has taken it.

**Test.** `test_second_full_disk_refuses_existing_job.py`. Its `test_submit_before_compaction_misses_existing_job` shows that interval, and is expected to fail.
