# The tree waited for memory without a `waiting_reason`

**Found by** the tester of the known bugs. Under `--memory-limit 290MiB`, a model of 420,000 nonzeros showed `running`, no node and no reason after 90 s of processor time.

**Cause.** [The wait](../decisions/tree-memory.md) was reported only in the logs.

**Fix.** The worker's status carries the required and the free bytes. The leader shows them as `waiting_reason` while no other worker searches nodes.

**Rejected.** Reporting a `MemoryShortage`: the worker would leave a job to which it still gives solutions and a bound. Starting the tree after a timeout: the measurements of that
entry show that it exceeds the limit, at which a cgroup kills the worker.

**Test.** The test of this name. **Cost.** One optional field of a message.
