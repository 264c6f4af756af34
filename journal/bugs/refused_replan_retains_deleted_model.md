# A refused submit keeps a deleted model on the leader

**Found by** the storage tester, as a regression of [the earlier end of the retention](delete_after_refusal_frees_no_space.md).

**How it shows.** A submit with the model of job 1 is refused because its start does not fit. After `delete 1`, only the followers free the model.
The next submit fits on them, and stops the leader. Its retry succeeds at the new leader, and no data is lost.

**Cause.** `put_blob` of the refused submit calls `retain_blob`, which clears `is_committed` for 10 minutes.

**Still open.** No fix was tried. The request's own pin may make that retention unnecessary. The earlier fix stays, because without it every such submit is refused for 10 minutes.

**Test.** `test_refused_replan_retains_deleted_model` (expected to fail).
