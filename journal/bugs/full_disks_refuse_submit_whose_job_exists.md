# On full disks, a repeated submit got `no_quorum` although its job existed

**Found by** the storage tester, as a regression from [the limit of the log on full disks](refused_submits_exhaust_space_reserve.md).

**How it showed.** Once the log had 16 KiB, a submit with the request id of an existing job was refused.

**Cause.** Without a new entry, only an earlier attempt of the same command could supply the reply.

**Fix.** A submit that matches its job and adds no start gets that job. At first it had no entry, which was [another bug](full_disks_forget_answered_submit.md).

**Test.** `test_full_disks_refuse_submit_whose_job_exists`.
