# A restore from a damaged backup erased the intact disks

**Found by** a review of the open leads. It was then reproduced.

**How it showed.** `recover --restore` accepted a backup with a corrupt or truncated log, or without its blobs. The cluster continued from the readable part, and each intact
disk adopted that history. A job that the backup had held was then on no disk. For a truncated log there was not even a warning.

**Cause.** A restore read its directory as the override does, which exists to continue from what is left. With several voters, nothing recorded where the log ends.
The procedure also had the operator empty the directories before anything had read the backup.

**Fix.** The command, and the start after it, refuse a directory that is damaged, lacks `log-end`, or ends in a partial frame that `log-end` does not explain.
Each write records its last entry in `log-end`, which reveals a cut between two frames. The procedure moves the directories aside.
`--force` remains for a damaged last copy, and prefers any more recent log that answers.

**Tests.** Those in the file of this name.

**Not chosen.** Keeping each discarded log on its disk. It would hold the models of a whole cluster for an unlimited time.

**First attempt.** Only a shutdown wrote `log-end`. The backup of a killed replica, cut between two frames, was then restored without its last job, and so was one whose
`log-end` was empty. Now that the file follows each write, a write that shortens the log lowers it first, since a crash would otherwise make the disk count as damaged.

**Checked.** A backup in which both copies of the snapshot are damaged was already refused. It now has a test.

**Still open.** A log of format 2 or 3 that is cut exactly between two frames (`test_format_3_backup_cut_between_frames_is_restored`). No fix is possible: a replica stores
a blob before the entry that refers to it, so that directory is one that the earlier version could have left intact.

**Cost.** With several voters, one more append of about 20 bytes for each write of the log, without a sync (time not measured). A copy of a running replica is refused if it
took `log` before a write and `log-end` after it. The procedure stops the replica first.

**Later.** The cut of a format 3 backup cannot be detected, but it can be refused. `--restore` now refuses every directory without `log-end`.
`--confirm-complete` writes that file from the log, so the check at the start needs no exception.
