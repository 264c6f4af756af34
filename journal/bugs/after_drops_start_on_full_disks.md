# A scenario lost its start on nearly full disks

**Found by** the operator tester.

**How it showed.** With 200 kB free when A ended, the job with `--after A --start-job A` ran without a start. Only the leader's log said so.

**Cause.** The release treated every error but a lost quorum as "no start".

**Fix.** Every error leaves the job waiting, with the error in its `waiting_reason`, or in its `warnings` if it already runs. The leader retries, and releases the other jobs meanwhile. Only a plan that no longer exists is given up, with a warning.

**Test.** `test_scenarios_keep_their_starts.py`, under this name.

**Cost.** Such a job waits for free space. The leader spends at most half of the time on the retries of one job.
