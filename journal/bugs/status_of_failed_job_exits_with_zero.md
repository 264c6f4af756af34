# `status` exits with 0 for a failed job

**Found by** the history tester. The table of exit codes promises 1 whenever the printed status is `failed`.

**Cause.** Only `solve` and `wait` derived the exit code from the status.

**Fix.** The function that prints a job returns it.

**Test.** `test_status_of_failed_job_exits_with_zero.py`. **Cost.** A script with `set -e` now stops at `status` of a failed job.
