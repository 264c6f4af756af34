# A restart of the idle worker changed the result of a one-thread job

**Found by** the history tester. With one worker of one thread, the same model and seed gave the objectives 53442.5, 54277 and 53312.5 after restarts between the jobs.
All plans were valid.

**Cause.** The leader adds the connection's number to the seed, so that workers search differently. It also did that for a run that has to be reproducible.

**Fix.** Such a run gets the job's own seed. **Test.** The test of this name. **Cost.** None known.
