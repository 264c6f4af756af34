# A replacement with a full disk kept the files of deleted jobs

**Found by** the operator tester.

**How it showed.** An empty disk filled during its first copy. After `delete`, it still stopped at each start.

**Cause.** The barrier [collected blobs](full_replica_keeps_deleted_jobs.md) only if its own log was intact and of the same history. An empty log has no history.

**Fix.** It always removes the blobs that neither log refers to. A damaged log, or one of an earlier history, keeps its own blobs until it is replaced.

**Tests.** `test_empty_replica_keeps_deleted_jobs`.
