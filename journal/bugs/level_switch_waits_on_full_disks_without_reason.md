# A level switch waited for disk space without a reason

**Found by** the leads tester.

**How it showed.** The job stayed in the phase `search`, kept its worker and used up its time limit. Only the leader's log had the cause.

**Cause.** The task that switches levels only logged its error, and the scheduler did not know that the search had ended.

**Fix.** The leader reports the last error of the switch as `waiting_reason`. A job whose search has ended gets no workers after 3 s of running time, until its next run. That also stops its clock, and lets other jobs run.

**Cost.** The time limit counts at most 3 s of any switch. Releasing the workers at once would move them to another job and back at every switch.

**Tests.** `test_level_switch_waits_on_full_disks_without_reason`.
