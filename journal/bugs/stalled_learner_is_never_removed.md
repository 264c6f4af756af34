# A learner with a stalled disk was never removed

**Found by** the operator tester, in the code. It was then reproduced.

**How it showed.** `replica add` failed after 120 s and left a learner, for which a full restart waits.

**Cause.** The leader removed only a learner that answered no poll, and a poll needs no disk.

**Fix.** A learner that reports a stalled disk counts as silent.

**Test.** `learner_with_a_stalled_disk_is_removed`.
