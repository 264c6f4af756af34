# The report compared the plan with a later start

**Found by** the history tester.

**How it showed.** A job had `start_job` and the start A. After `update --start B` and `update --start A`, the report listed 0 changes instead of 3.

**Cause.** The job stored the index of the user's start, but a start that is given again moves to the end of the list.

**Fix.** The job stores the hash of that start.

**Test.** `test_report_compares_with_later_start`.
