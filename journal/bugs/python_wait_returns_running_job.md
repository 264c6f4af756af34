# Python's `wait_for_job` could return a running job

**Found by** the operator tester, in the code. It was then reproduced.

**How it showed.** If another client resumed the job just as it ended, the result had the status `running`.

**Cause.** The status came with the solution, from a second read.

**Fix.** It waits again unless that status is final, as the command line does.

**Tests.** `test_wait_continues_after_a_concurrent_resume`.
