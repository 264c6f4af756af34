# An override discarded the most recent log because of one corrupt blob

**Found by** the operator tester.

**How it showed.** The operator overrode on a lagging replica. Another answering disk had a later job, and a corrupt model of an earlier one. The later job was lost.

**Cause.** Every start but a forced one cuts its log before the first missing blob, and reported only that part.

**Fix.** Such a start also keeps the whole log until it passes the barrier, and reports both. Only an override compares and copies the whole one.
It then [fetches each blob](corrupt_blob_discards_other_jobs.md) from any replica that has it.

**Tests.** `test_override_ignores_log_with_corrupt_blob`, and `override_keeps_the_entries_after_a_corrupt_blob_of_another_replica`, also with a snapshot.
