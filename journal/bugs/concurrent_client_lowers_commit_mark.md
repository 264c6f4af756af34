# A slow client lowers the stored commit mark

**Found by** the history tester. A Python client that was paused in its write put index 3 over index 6, and a rollback reissued a job id.

**Cause.** Both clients compared and then renamed, without a lock.

**Fix.** Each mark has its own file, and a client removes a file only after it has synced a mark that supersedes it. That order is strict, so two clients cannot
remove each other's files. The suggested `flock` was rejected: the paused client would block every other command of that user, or make it drop its mark.

**Test.** `test_concurrent_client_lowers_commit_mark.py`. **Cost.** A listing of the directory for each request.
