# After a refusal, `delete` freed no space for up to 10 minutes

**Found by** the storage tester, as a regression of [the check of the leader's disk](oversized_submit_stops_equal_disks.md).

**How it showed.** A refusal asked for `delete`. The deletes succeeded, the blobs stayed, and the job stayed in `presolve`.

**Cause.** A new blob is retained for 10 minutes, so that its writer can propose it. The replicas used to stop at the write, and their restart ended the retention.

**Fix.** A replica that lacks the space for a blob ends the retention of each blob that has been committed since it was last stored. Entries and snapshots
pin their blobs as before. A client's request also pins the blobs that it has stored, because another request can commit and delete the same model meanwhile.

**Limit.** If the `delete` comes first, one refusal is needed to end the retention, and the repeated submit succeeds.

**Tests.** `test_delete_after_refusal_frees_no_space.py`, and `test_delete_frees_all_disks_that_lack_space_for_a_blob`. A restart of all replicas that had been added
to the latter hid this bug. It is now a separate test, `test_replicas_restart_on_disks_that_lack_space_for_a_blob`.
