# The upgrade skipped a job that 0.3.0 had retired after a refuted leaf

**Found by** the second operator tester, as a lead.

**How it showed.** A job of 0.3.0 relaxed a row of integer variables that had an allowance, so its stored penalties were wrong. After a refuted leaf and the upgrade, it still had `is_resumable: true`.

**Cause and fix.** Those of [the job that was upgraded twice](twice_upgraded_job_resumes_altered_model.md), whose fix covers every retirement, but had no test of this one.

**Test.** The test of this name. It fails before that fix, and a second job in the same directory stays resumable.
