# A job was `queued` 4.4 s after its deadline

**Found by** the history harness, in 1 of 909 checks of that rule on 3 replicas.

**Cause.** Only a log entry enforces a deadline, and the scheduler proposes one each second. A majority was paused 0.3 s after the deadline, for 4 s. The first
read after the pause came before the next entry.

**Fix.** A read that finds a deadline over 1 s in the past commits a tick first. That second is left for the last checkpoints of a running job.

**Test.** `read_ends_a_queued_job_whose_deadline_passed_without_a_tick`.

**Cost.** One commit in such a read.
