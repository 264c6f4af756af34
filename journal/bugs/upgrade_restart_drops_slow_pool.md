# The upgrade's restart drops a pool whose check is slow

**Found by** the fix of [the pool that another request drops](upload_during_resume_drops_pool.md): one solution of 1,300 dense equations took 32 s there.

**How it showed.** A running job of 0.3.0 had a pool of two solutions. The leader was suspended for 60 s during the upgrade's restart, and the job then had one, without a message.

**Cause.** `complete_pool` returns what it has after 60 s, which suits a successor, since the retired job keeps its pool. A restart replaces the pool.

**Fix.** Such a restart retires the job with all its solutions, as it does if the check of a plan is too slow.

**Cost.** That job needs a `resume`, whose successor gets only the solutions that are checked within 60 s.

**Test.** The test of this name. It sleeps for those 60 s.
