# An I/O error on one blob made the whole directory unreadable

**Found by** the operator tester, in the code. It was then reproduced.

**How it showed.** `recover` and the start failed with the error of that one file.

**Cause.** Only a wrong hash counted as damage.

**Fix.** An I/O error does too. A missing permission still fails, so that an override discards no intact blob.

**Test.** `blob_with_an_io_error_counts_as_damage`.
