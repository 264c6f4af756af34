# A worker evicted the model of another worker's running job

**Found by** the stress tester. Ten short jobs on one worker removed both files of a job that another worker of the same `--cache-dir` was running.

**Cause.** The eviction spared only the blobs of its own process. Root states also counted as newer than any model.

**Fix.** It spares every blob that a live process holds in shared memory, which now applies to all cached blobs (from 64 KiB, before 256 KiB). A root state gets the oldest
modification time, so an unused one is evicted before any model.

**Rejected.** A shared lock on each file: a second writer replaces the locked file. The markers do not cross PID namespaces, as the shared memory does not.

**Test.** The test of this name, and `root_states_evict_no_model`. **Cost.** None measured.
