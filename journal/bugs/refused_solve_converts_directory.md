# A refused solve converts the directory of an earlier version

**Found** with [`refused_resume_omits_recover`](refused_resume_omits_recover.md).

**How it showed.** `solve` with another model refused a directory of 6533434. Afterwards 6533434 refused it too, for its storage format 4.

**Cause.** The ledger compares the submission with the stored job. That needs a running replica, which rewrites its log at each start.

The replica also started while the model was read, so a malformed file had the same effect. So did `report` and `audit`.

**Fix.** For a directory of an earlier format, the submission first runs on `OverlayDisk`, which keeps every write in memory. The replica starts on the
directory itself only if that succeeds. The exports use only the overlay.

**Tests.** `test_refused_solve_converts_directory.py`.

**Cost.** The one `solve` that converts a directory loads it and prepares the submission twice.
