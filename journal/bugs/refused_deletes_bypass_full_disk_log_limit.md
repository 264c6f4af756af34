# Refused deletes bypassed the limit of the log on full disks

**Found** by running `test_full_disks_forget_answered_submit` under load, where its setup failed in 4 of 10 runs.

**How it showed.** On full disks, 400 slow `delete`s of an unknown job were all stored, so the [limit that protects the reserve](refused_submits_exhaust_space_reserve.md) never applied.
The snapshot and its copy each grew by 100 bytes for each refusal.

**Cause.** Every `delete` entry caused a snapshot 5 s later, also if it was refused. The snapshot emptied the log, whose size is what the limit counts.

**Fix.** A refused command causes no snapshot.

**Test.** `test_refused_deletes_bypass_full_disk_log_limit`.
