# A space check counted the reserve as free during its resize

**Found by** the storage tester, who tested [the snapshot after a refusal](refused_blob_never_compacts_log.md).

**How it showed.** With `fallocate` delayed by 20 or 400 ms, a repeated submit of a refused model passed the check. Both followers stopped, also at each restart.

**Cause.** `update_reserve` shrinks the reserve by truncating it and allocating it again. `get_free_bytes` could run between these calls, on another thread.

**Fix.** One lock covers both functions.

**Test.** `test_reserve_resize_passes_space_check`.
