# A restore from a damaged backup erased the intact disks

**Found by** a review of the open leads. It was then reproduced.

**How it showed.** `recover --restore` accepted a backup with a corrupt or truncated log, or without its blobs. The cluster continued from the readable part, and each intact
disk adopted that history. A job that the backup had held was then on no disk. For a truncated log there was not even a warning.

**Cause.** A restore read its directory as the override does, which exists to continue from what is left. With several voters, nothing recorded where the log ends.
The procedure also had the operator empty the directories before anything had read the backup.

**Fix.** The command, and the start after it, refuse a directory that is damaged, lacks `log-end`, or ends in a partial frame that `log-end` does not explain.
A shutdown records the last committed entry in `log-end`, which reveals a cut between two frames. The procedure moves the directories aside.
`--force` remains for a damaged last copy, and prefers any more recent log that answers.

**Tests.** Those in the file of this name.

**Not chosen.** Keeping each discarded log on its disk. It would hold the models of a whole cluster for an unlimited time.

**Limit.** If the replica was killed or wrote format 2 or 3, a log that is cut exactly between two frames equals an earlier backup.

**Cost.** One file write at a shutdown, which waits up to 2 s for it. A disk image with a torn last write needs `--force`.
