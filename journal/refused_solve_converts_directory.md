# A refused solve converts the directory of an earlier version

**Found** with [`refused_resume_omits_recover`](refused_resume_omits_recover.md).

**How it showed.** `solve` with another model refused a directory of 6533434. Afterwards 6533434 refused it too, for its storage format 4.

**Cause.** The ledger compares the submission with the stored job. That needs a running replica, which rewrites its log at each start.

**Open.** No fix was tried, for lack of time. The comparison could first run on a temporary copy of the directory.
Nothing is lost: this version still resumes the job with its own model.

**Test.** `test_refused_solve_converts_directory`, which is expected to fail.
