# A worker did not start on a full cache disk

**Found by** the operator tester, in the code. It was then reproduced.

**How it showed.** The worker exited at its start. A running one kept its 16 unused blobs while it could not store a new one.

**Cause.** Opening the cache always writes a temporary file, and eviction ran only after a successful write.

**Fix.** A lack of space at the start is a warning, since a worker needs no cache. A write that lacks space evicts all unused blobs, and is repeated once.

**Tests.** `test_full_cache_disk_stops_worker`.
