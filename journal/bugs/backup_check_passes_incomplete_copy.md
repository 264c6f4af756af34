# The check of a backup passed an incomplete copy

**Found by** the operator tester.

**How it showed.** `recover --data-dir COPY` reported no damage for a copy that ended inside `log`. Only `--restore` refused it, and not even that if the copy had gone over
an earlier backup, whose `log-end` remained.

**Cause.** The listing ignored a partial frame. Any entry in `log-end` made that frame count as a torn write.

**Fix.** The listing warns about every directory that a restore would refuse. A partial frame counts as torn only if it directly follows the entry in `log-end`.

**Test.** `test_backup_check_passes_incomplete_copy`.
