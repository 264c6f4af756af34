# The notice of a stall hid that of an unproven level

**Found by** the planner tester.

**How it showed.** `detail` said only "stopped by stall_time", although the bound held only at an unproven level's value.

**Cause.** `describe_job` took the first notice that applied. "replaced by job N" and the job's message hid it too.

**Fix.** It joins them. The notice also appears if the last level has a bound but no solution.

**Tests.** `test_stall_detail_hides_unproven_level`.
