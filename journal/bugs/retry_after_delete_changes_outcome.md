# A repeated request fails after the deletion of its job

**Found by** the tester of the request fixes.

**How it showed.** `update` and `cancel` with the request id of a success gave `unknown_job` once the job was deleted.

**Cause.** The ledger returned the first result, but the reply includes the job's status, and that read failed. A repeated attempt
of a submit had the same mistake.

**Fix.** The ledger keeps the record of a deleted job, without its solution, until it has forgotten all earlier requests. The
reply has that status and a warning that the job is deleted.

**Tests.** `test_retry_after_delete_changes_outcome`, and `record_of_a_deleted_job_is_kept_as_long_as_its_requests`.

**Cost.** The name, options and result of a deleted job stay in the snapshot for at least 7 days.

`tests/faults/tests/test_requests.py` no longer accepts 404 for a repeated success.
