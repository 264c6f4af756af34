# A model that fitted only the leader's disk prevented delete

**Found** with [`all_disks_full_prevent_delete`](all_disks_full_prevent_delete.md).

**How it showed.** Both followers had 1 MiB free, and stopped at the submit of a larger model. They stopped again at each start, so no `delete` committed.

**Cause.** The leader appended an entry whose blob fitted on no majority. The barrier must copy the most recent log with its blobs. It cannot omit that entry,
since a restarted replica may have acknowledged it on a disk that it has lost.

**Fix.** Before a blob of 256 KiB or more can be proposed, the leader asks the voters for their space. Each counts the other large blobs of that leader that it
still lacks, so concurrent submits do not share the same free bytes. The blob is refused if a voter lacks space and no majority confirms it. The barrier is unchanged.

**Tests.** `test_model_that_fits_only_the_leader_prevents_delete`, and the two after it in `test_all_disks_full_prevent_delete.py`.

**Cost.** A connection and a request to the voters for each large blob, until a majority has answered.

**Limit.** The check reserves nothing. A quota, or another process that takes the space during the transfer, still stops the followers until the operator frees that space.
