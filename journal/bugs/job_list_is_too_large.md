# `jobs` is refused as `too_large` while submits are still accepted

**Found by** reading the code. A regression test even expected that refusal.

**Cause.** Records may take half of a coordinator's memory, at three times their options. The list reserved four times their options, since it built all statuses and their JSON at once.

**Fix.** The list copies the records in one read, which shares their options and solutions, and streams the statuses.

**Rejected.** Paging in the clients: the pages are not one state.

**Cost.** The reply is chunked. **Test.** `test_stored_patterns_abort_all_coordinators` now expects the whole list.
