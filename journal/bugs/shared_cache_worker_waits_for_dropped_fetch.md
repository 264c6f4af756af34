# A worker waited for a fetch that another had dropped

**Found by** the guards tester. After `cancel` and `resume`, a start stayed `pending` on two workers that share a cache.

**Cause.** One worker fetches for each cache, and no message told the leader that it had dropped a fetch.

**Fix.** `BlobStore::retain_blobs` sends `FetchDropped` for each unfinished blob, root states included. The leader treats it as that
worker's departure for this blob.

**Tests.** `test_shared_cache_worker_waits_for_dropped_fetch.py`, `dropped_fetch_passes_to_another_worker_of_the_cache`.

**Cost.** One more message type in protocol 3.
