# A clock that stepped back dropped the record of a deleted job

**Found by** the operator tester, in the code. It was then reproduced on the ledger alone.

**How it showed.** The record was gone right after the `delete`, so a [repeated request](retry_after_delete_changes_outcome.md) would get `unknown_job`.

**Cause.** The record is dropped once its time is before that of the oldest remembered request. A new leader's clock can be behind that too.

**Fix.** The record gets the latest time of all remembered requests.

**Tests.** `record_of_a_deleted_job_survives_a_clock_that_steps_back`.
