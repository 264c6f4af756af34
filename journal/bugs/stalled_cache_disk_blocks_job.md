# A worker whose cache disk stalled kept its job without working on it

**Found by** the stress tester. With delayed renames in one worker, a job ended at its time limit without a solution, beside an idle healthy worker. Six such workers held all transfers of the leader.

**Cause.** The worker had the verified bytes, but waited without a timeout for its cache before it used or announced them. Its heartbeats continued.

**Fix.** Every read and write of the cache has a timeout of 5 s plus 1 s for each 10 MiB. While one is overdue, the worker skips the cache, and downloads into its own memory.
The marker of a shared blob is removed outside the event loop.

**Rejected.** Writing in the background without waiting: the leader tells the other workers of the cache to read the file at once, so each would download it. Replacing a slow member in the leader:
it cannot tell a stall from a large download, and the worker can do the job without its cache.

**Test.** The file of this name, for a read and for a write. **Cost.** A slower disk makes the workers of a machine download separate copies.
