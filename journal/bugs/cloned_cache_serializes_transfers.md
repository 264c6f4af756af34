# Workers on cloned machines fetched each blob one after another

**Found by** the operator tester.

**How it showed.** With copies of one cache directory, 12 transfers spanned 11.9 s instead of 1.0 s.

**Cause.** The copies have one cache id. One worker fetched, the others missed their cache, and again one of them fetched. A shared cache on a full disk can do the same.

**Fix.** A worker that asks again after it was sent to its cache counts as a cache of its own for that blob.

**Tests.** `test_cloned_cache_serializes_transfers` and `workers_that_miss_their_cache_fetch_concurrently`.

**Not chosen.** Adding the kernel's boot id to the cache id, since containers of one image share it.

**Cost.** Clones still wait for the first transfer of each blob.
