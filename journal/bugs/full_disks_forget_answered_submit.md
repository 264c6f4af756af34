# On full disks, a later attempt of an answered submit recreated a deleted job

**Found by** the history tester, as a regression from [answering that submit without an entry](full_disks_refuse_submit_whose_job_exists.md).

**How it showed.** A repeated submit got job 1. After the `delete` of that job, another attempt with the same `Shunter-Request-Id` created a new job.

**Cause.** Once the log had 16 KiB, the reply was final but was not stored under its request id.

**Fix.** That result is committed until the log has 64 KiB. A request without the header, or with a stored result, still needs no entry.

**Cost.** Above 64 KiB, a repeated submit with a new header gets `no_quorum`. Without a limit, a script that repeats it would [use up the reserve](refused_submits_exhaust_space_reserve.md).

**Tests.** `test_full_disks_forget_answered_submit.py`, and `test_repeated_submits_leave_the_reserve_to_delete` for the limit.
