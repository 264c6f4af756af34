# One corrupt blob on the last copy discarded the other jobs

**Found by** the operator tester, in the code. It was then reproduced.

**How it showed.** With one damaged model of a finished job, `recover` found no solution of any later job. If a snapshot referred to that model, it
found no job at all. The override continued from the same state.

**Cause.** A start cuts the log before its first missing blob, so that the barrier copies the rest from a peer. `recover` and the override used the same
rule, although they exist for the case without a peer. Replaying the log takes no blob but the snapshot's state.

**Fix.** Both keep the whole log. The override fetches each missing blob from any replica that it has fenced, and removes the references to those that
none holds. The leader fails a running job that needs such a blob, which would otherwise block the queue. A later submit of the same model stores it again.

**Tests.** The tests in the file of this name, and `override_keeps_the_entries_after_a_corrupt_blob_and_any_intact_copy`.

**Cost.** One more message between replicas. An unfinished job whose own presolved model or root state is lost now fails with its solution, where it used to
return to the entry before that blob. A corrupt snapshot has [its own entry](corrupt_snapshot_discards_all_jobs.md).
