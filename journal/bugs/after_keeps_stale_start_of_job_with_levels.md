# `--after` kept an earlier plan of a job with levels

**Found by** the planner tester.

**How it showed.** A scenario started from last week's plan of 1,900 instead of the final one of 400.

**Cause.** The second read was skipped if one objective was unchanged. That compared the first level at the submit with the last level at the end.

**Fix.** The plan of a job with levels is always read again, and added unless the job has a start with the same values.

**Tests.** `test_after_keeps_stale_start_of_job_with_levels`.
