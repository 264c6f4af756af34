# report_after_restart_compares_with_wrong_plan

**Found by** the tester of the request fixes.

**How it showed.** After a local solve with `--change-penalty` restarted for a smaller gap, its report listed 0 changed variables, and its status 43.

**Cause.** The report compared with the job's first start. After a restart that is the earlier run's solution, and the user's start comes second.

**Fix.** The report uses the start that the job's metadata names as the submitted one, as the status does.

**Test.** The test of this name. **Cost.** None.
