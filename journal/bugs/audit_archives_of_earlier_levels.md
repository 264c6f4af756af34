# The audit archives of an earlier level were deleted

**How it showed.** In the first long run of the fault scenario `levels` (seed 38014, `--job-seconds 25`), a job ended as `optimal` with
the right values, but its audit export then broke off at every replica, 511 times in a row.

**Cause.** An audited job moves its refinements to blobs once they have 4,096 nodes. The ledger listed those blobs as referenced only for the
current level's search. So when a job began its next level, the archives of the earlier one became garbage: a replica that copied
its state from a peer did not fetch them, and the others would have deleted them 10 minutes after a snapshot, without any fault. The list of the blobs that a
lagging replica keeps lacked the archives of every job. No answer was wrong, but the proof was lost.

**Why no test saw it.** The tests of levels had trees below that size, and the tests of archives had one level. The harness had no job with levels.

**Fix.** `Job::list_stored_blobs` is the one list for both uses, and covers every level. No release had levels.
The tests are `audit_archive_of_an_earlier_level_stays_referenced`, and `test_results_survive_the_replacement_of_every_disk`, which compares every kind of
result before and after all disks are replaced, and fails without the fix.
