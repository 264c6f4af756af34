# A corrupt snapshot on the last disk discarded all jobs

**Found by** the developer who fixed [`corrupt_blob_discards_other_jobs`](corrupt_blob_discards_other_jobs.md).

**How it showed.** With one changed byte in the snapshot of a single replica or of a backup, `recover` listed no job, and the override had nothing to continue from.

**Cause.** The log holds only the entries after the snapshot, and none of them can be replayed without it.

**Fix.** Each replica stores the snapshot's state twice, the second time as `snapshot-copy`. `recover` reads that file if its hash is the expected one, and a start
renames it to the damaged blob. A start also writes a missing copy. A failure to write the copy is only logged, so that it stops no replica with a nearly full disk.

**Not chosen.** Decoding the damaged file, which could yield a wrong bound or solution. Keeping the previous snapshot and log, which would keep the blobs of deleted jobs.

**Test.** `test_corrupt_snapshot_discards_all_jobs`.

**Limit.** One disk cannot survive every damage. If both files are corrupt, or the first frame of `log`, it yields no job, and reports the damage.

**Cost.** Each snapshot is written and stored twice, and a start reads both files (time not measured).
